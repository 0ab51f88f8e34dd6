# X1420. A returning site kept deleted files until it had caught up, and could not catch up for them

- **Found by** a tester of the servers.
- **Showed:** stores of 150 MiB each held 100 MiB of files that were deleted in the site's absence. A new file of 100 MiB never arrived.
- **Cause:** a store kept dead copies while a tenth of it was free, and there was room for the like of each. Under 10 GiB, a tenth is less than a blob can be.
- **Fix:** it must also have room for the largest blob that may be owed: all under-replicated bytes, up to 1 GiB.
- **Test:** `TestX1420...` in `internal/meta/catalog`.
- **Cost:** a store of under 10 GiB gives up older generations sooner, so more files give `EIO` if its site is cut off again while it catches up.
