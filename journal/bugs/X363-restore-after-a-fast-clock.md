# X363. A restore after one by a fast clock lowered the epoch

- **Found by** a developer, while working on related bugs.
- **Showed:** in a test of what T18 had left. The stores refused the new primary's commands for good. Nothing was lost.
- **Cause:** the epoch came from the clock and the backup, and the stores had seen a later one than either.
- **Fix:** `twinfs restore` asks the stores, and goes past the newest that any has seen. The numbers of sessions and inodes jump by that time too.
- **Test:** `TestX363StoresObeyARestoreAfterOneByAFastClock`.
- **Cost:** one new field, and up to 5 s for stores that are silent. If none tells its epoch, the command warns and goes by the clock; restoring again with a store running mends it.
