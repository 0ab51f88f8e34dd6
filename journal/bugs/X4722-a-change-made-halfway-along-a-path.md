# X4722. A change was made halfway along its path

- **Found by** reading. It was never released.
- **Showed:** `unlink("out/lib/../../out/x")` removed the file when its second walk first came to `out`. If `lib` had gone meanwhile, the call would then have failed with `ENOENT`.
- **Cause:** the second walk took its first visit to the last directory for the end of the path.
- **Fix:** a path with `..` after a name has no walk, and so no early answers and no second walk.
  A path that meets a symbolic link on the mount before its last directory has no second walk either, since the link may lead back.
- **Cost:** such calls queue for the kernel's locks, as in 0.4.0.
- **Test:** `TestX4722NoChangeIsMadeHalfwayAlongAPath`, which went with the second walk into [a patch](../patches/541-second-walks.patch).
