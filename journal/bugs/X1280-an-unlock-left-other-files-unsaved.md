# X1280. A lock was let go before what had been written under it to other files was saved

- **Found by** [X1126](X1126-a-lock-on-another-file-outran-a-killed-programs-saves.md)'s fixer, as what that left.
- **Showed:** with no fault. A program locked `DATA.lock`, wrote to `DATA`, and unlocked or closed the lock while `DATA` was still open. The next holder, on another machine, read the old bytes.
  [posix.md](../../docs/posix.md) says that written bytes are saved by an unlock.
- **Cause:** an unlock saved the writes to its own file alone.
- **Fix:** the mount already knew which files are written under an exclusive lock on a whole file ([X21](X21-a-lost-lock-guards-nothing.md)). Releasing or weakening it now saves those that its user opened
  (`files/publish.go`), and reports a failure. It begins no such save if the lock has been lost, or while the mount knows that it cannot write.
- **Tests:** `TestX1280...` in `test/posix`. The second guards the last of those.
- **Cost:** such an unlock waits for those saves, the holder's log included, and for all that user's written files where the mount cannot see its callers.
  A save that fails drops bytes that could have waited for a cut to heal: see [X1400](X1400-an-unlock-dropped-others-bytes.md).
- **Left:** [X1284](X1284-a-lock-on-a-range-and-other-files.md).
