# X4227. An unreaped parent lets a daemon's stores through

- **Found by:** independent testing of X4220's fix.
- **Promise:** once a job's exclusive lock is lost, all of its changes on that mount give `EIO` (limits.md).
- **Showed:** a program mapped a file, forked and exited, and nobody waited for it. Its child lost a lock on one byte, and then overwrote the next holder's result. `msync` returned 0.
- **Cause:** `/proc` still shows the opener, so `mayCoverStores` in `internal/access/mount/lockfiles.go` does not take it for one that has ended. But it is no longer the taker's ancestor.
- **Fix:** an opener that `/proc` shows as a zombie counts as ended. So does one whose first thread alone has exited, which X4161 then affects.
- **Test:** `TestX4227...` in `test/posix`, which failed without the fix.
