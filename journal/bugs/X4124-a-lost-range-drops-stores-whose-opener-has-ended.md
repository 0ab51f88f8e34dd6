# X4124. A lost range drops the stores of a file whose opener has ended

- **Found by:** independent testing of the fix for X4122.
- **Promise:** a lost lock stops only its own job's changes (limits.md).
- **Showed:** one program lost its lock on a byte. Another of that user's had no lock, and had opened a mapped file in a thread that had since ended. Its stores were dropped, and `msync` gave `EIO`. Before X3706's fix they were saved.
- **Cause:** `mayCoverStores` in `internal/access/mount/lockfiles.go` knows only the thread that opened the file, and takes one that has ended for part of every job.
- **Fix:** an open for reading and writing notes its process, at the cost of one read of `/proc`. If that whole process has ended, its files still count as part of every such job of its user's.
- **Test:** `TestX4124...` in `test/posix`.
