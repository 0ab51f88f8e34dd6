# X1423. Several S3 deletions with one `If-Match` all succeeded

- **Found by** a tester of the clients, by reading.
- **Showed:** four at once all got 204.
- **Cause:** a missing key counted as deleted, whatever the condition. AWS's guide to conditional deletes gives 404 to one that another deletion has overtaken.
- **Fix:** with `If-Match`, or an `ETag` in `DeleteObjects`, a missing key gives `NoSuchKey`.
- **Test:** `TestX1423...` in `test/s3`.
- **Cost:** a client that repeats such a deletion, having lost the answer, gets 404.
