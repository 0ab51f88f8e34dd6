# X1103. `mv` out of a cut-off site's mount deleted a file that had been renamed during the cut

- **Found by** a tester of [X1100](X1100-mv-deleted-what-it-never-copied.md)'s fix.
- **Showed:** at the other site, `mv log log.1; echo fresh > log`. The link heals after `mv` has listed the directory, and before it reads `log`. It exited 0, and `log.1` was nowhere. Likewise with a directory.
- **Cause:** an inode that had been listed or described counted as seen under any name. But it is read by its name, later.
- **Fix:** listings are remembered with their names. A file that the process has not opened may go only if its whole path agrees with what was shown (`mount/unread.go`).
- **Cost:** memory for the names. Such a file is refused too if it was renamed within a listed directory after the heal, even by that process.
- **Test:** `TestX1103...` in `test`.
