# X4311. A subshell's lost lock lets another user's stores through

- **Found by:** independent testing of [X4225](X4225-a-change-of-user-lets-stores-pass-a-lost-lock.md)'s fix. It is older than that.
- **Promise:** once a job's exclusive lock is lost, all of its changes on that mount give `EIO` (limits.md).
- **Showed:** root ran a job as a user, inside `( flock 9; job ) 9>LOCK`. The mount was frozen until another machine had the lock and had saved a result. The job then overwrote that through a mapping, and `msync` returned 0.
  Under `flock LOCK job`, or with no change of user, it got `EIO`. A job that `flock LOCK` had started in the background lost the result too.
- **Cause,** as read: for another user's file, `mayCoverStores` in `internal/access/mount/lockfiles.go` asks only whether the opener descends from the lock's taker, or the other way round. Here the taker is `flock 9`, the job's sibling.
  It does not ask who has the lock's descriptor, as `covers` does. Unlike in [X4291](X4291-a-lost-range-misses-a-file-that-was-handed-over.md), the job opened the file itself.
- **Fix:** another user's file counts if its opener works under the lock, by the rule for other changes. The script now says "right".
  So stores by another user who only has the lock's file open are refused too, as their writes already were.
- **Test:** `TestX4311...` in `test/posix`, which failed without the fix.
- **A suspicion:** `isOpenIn` reads the opener's `stat` in `/proc` during a write-back, and now does so for other users' locks. A kernel that holds `exec_update_lock` while `exec` flushes a mapping could deadlock there.
  Linux 7.3 did not, and no other kernel was tried.
