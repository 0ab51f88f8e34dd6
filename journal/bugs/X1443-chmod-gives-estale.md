# X1443. A `chmod` on a mount gives `ESTALE` for a file that has been overwritten (open)

- **Found by** a tester of [X1304](X1304-chmod-lost-beside-a-put.md)'s fix, which brought it. X1304 was worse: the change was silently lost.
- **Shows:** up to 21 times in 30 beside two uploaders that never pause. Always through an `O_PATH`
  descriptor of an overwritten file that is not otherwise open. Removals and renames [no longer do it](X1455-estale-beside-a-removal.md). `chown` and `setxattr` do the same. Nothing has been changed.
- **Cause:** the kernel follows the path only twice. FUSE does not tell the mount of an `O_PATH` descriptor, so it takes the call for one by name.
- **Left to try:** refusing a closed file only once, as an open one is, would cure the `O_PATH` case, but the second of two racing changes would be silently lost, as in
  [X1305](X1305-change-lost-to-another-name.md). Refusing once for each calling thread might do. For overwrites, the server would have to take the name with the change. None has been built.
- **Test:** `TestX1443...` in `test/access`, marked as a known bug, shows the `O_PATH` case.
