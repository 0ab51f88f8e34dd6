# F12. An fsync of a directory did not commit a deferred creation

- **Found by** the review of 0f0cbb5.
- **Showed:** `open(O_CREAT)`, `fsync(dirfd)` = 0, the mount died, and the name had never existed.
- **Cause:** `FsyncDir` did nothing unless the mount wrote behind.
- **Fix:** It commits what is deferred in the directory. A creation that fails counts as a loss of the directory's (F2). An open that cannot write, whose close waits for nothing, is never deferred.
- **Test:** `TestF12ANewNameIsSafeOnceItsDirectoryIsSynced`.
- **Cost:** A commit, when there is such a file.
