# Q1. Files on stores that were down were counted as safe

- **Found by** independent testing of the operator's tools.
- **Showed:** 15 of 40 files could not be read, while the status and `twinfs_unreachable_files` said 0.
- **Cause:** the totals count a copy until its store is given up.
- **Fix:** the primary walks the index of each store that is down, and adds what the totals miss. Until it has, the store counts as being surveyed.
- **Test:** `TestQ1CopiesOnStoresThatAreDownAreNotCounted`.
- **Cost:** up to a tenth of one of the primary's cores while a store is down.
