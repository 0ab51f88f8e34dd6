# K5 = P1: with versions, ordinary calls passed any quota

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Seen:** a user with a quota of 4 MiB kept 387 MiB of the stores.
- **Cause:** a version counted for the bytes that were displaced, but kept the whole of each blob.
- **Fix:** as a version is made, it is charged for the dead bytes of the mostly dead blobs that it is the first to keep (`catalog.Waste`). A truncation still succeeds at the limit, and then writes are refused.
- **Test:** `TestK5VersionsKeepNoMoreOfTheStoresThanTheirOwnersQuotaAllows`.
- **Cost:** see X133, which replaced a search of the blobs with a count.
