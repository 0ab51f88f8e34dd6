# X4225. A change of user lets stores pass a lost lock

- **Found by:** independent testing of X4161's fix.
- **Promise:** once a job's exclusive lock is lost, all of its changes on that mount give `EIO` (limits.md).
- **Showed:** a process mapped a file as root, called `setuid`, and took a `flock`. Its mount was frozen until another machine had the lock and had saved a result. Its stores then overwrote that, and `msync` returned 0.
  A `write` in their place got `EIO`.
- **Cause:** `mayCoverStores` in `internal/access/mount/lockfiles.go` counts only files that were opened by the user who took the lock, even if one process did both.
- **Fix:** whoever its user, a file counts if its opener is the lock's taker, or an ancestor or a descendant of it. The last is `flock LOCK runuser job`, which had the same loss.
  A lock notes its taker's ancestors when it is taken, so a write-back's reads of `/proc` do not grow with other users' locks.
- **Cost:** an exclusive lock reads `/proc` once for each ancestor, and a write-back does for the opener's while another user has a lock. Neither was timed. An ancestor's own stores give `EIO` while the lost lock is held, though it is another user.
- **Test:** `TestX4225...` in `test/posix`.
- **Still open:** [X4291](X4291-a-lost-range-misses-a-file-that-was-handed-over.md).
