# X4880. A copy of many runs is too large

- **Found by:** a review of [534](../534-copies-within-the-grid.md). No release has it.
- **Showed:** a `Put` that the stores filled run by run failed with "too much for one atomic save", once it had as many runs as a save may have blobs. That is 4,000, so `twinfs cp` within the grid could not copy a sparse file with so many runs of 4 MiB. The test lowers the limit; no file of that size was tried.
- **Cause:** each copy by the stores is a blob, however short. Written bytes fill a blob of 1 GiB before they begin another.
- **Fix:** a handle that must save all at once leaves the copying to its caller, once it has used a quarter of its blobs.
- **Cost:** beyond 1,000 runs, or 1,000 GiB, the rest of such a file passes through the client.
- **Test:** `TestX4880...` in `client/files`.
