# X5092. A purge could go by a listing as old as its walk

- **Found by** reading [741](../741-walks-and-many-paths.md)'s changes. It was never released.
- **Showed:** `twinfs find /scratch -mtime +30` named a file that had been written long before the walk reached its directory, so `xargs twinfs rm` would remove it.
- **Cause:** the top's later subdirectories are listed at the start, and their listings were kept until their turns, however long the earlier ones took.
- **Fix:** a listing that has waited ten seconds is asked for again.
- **Cost:** a round trip for each such directory.
- **Test:** `testListingAhead`.
