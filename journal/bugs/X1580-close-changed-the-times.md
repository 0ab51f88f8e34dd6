# X1580. `close` changed the times that `fstat` had shown

- **Showed:** `git rebase` stopped for changes that nobody had made.
- **Cause:** a stat showed the time of the last write, and the save took the primary's clock.
- **Fix:** the save carries the times that were shown. Where it could not, the stat saves first ([150](../150-shown-times.md)).
- **Cost:** a stat waits for a save that is under way. One of a file with unsaved bytes has them saved within 2 s of its writer's last write, overwrites too.
- **Tests:** `TestX1580...` in `test/posix`, and `TestUnaskedSaves` in `internal/client/files`.
