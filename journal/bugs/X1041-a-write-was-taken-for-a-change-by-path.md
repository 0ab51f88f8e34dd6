# X1041. After a cut, a write through an open descriptor gave `ESTALE`

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix, which brought it.
- **Showed:** for unseen callers. The path of an open file was statted at a cut-off site, and the other site renamed the file.
  After the heal, the first `fallocate`, or with `--old-kernel` the first `write`, gave `ESTALE`.
- **Cause:** told that there are capabilities, the kernel removes them and sends an empty change of attributes, with no descriptor.
  The mount took that for a change by path, and checked the stale path that all unseen callers share.
- **Fix:** an empty change that follows such a removal checks no path.
- **Test:** `TestX1041...`.
- **Cost:** by reading, `chown(path, -1, -1)` can look the same. Just after a heal it can then reach the file that the path led to during the cut.
