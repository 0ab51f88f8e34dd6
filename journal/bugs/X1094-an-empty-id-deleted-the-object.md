# X1094. An S3 request with an empty version id, or a part of no upload, acted on the whole object

- **Found by** a tester of the clients.
- **Showed:** `DELETE ?versionId=` and `DELETE ?partNumber=1` deleted the object.
- **Cause:** the parameters were allowed, and then ignored.
- **Fix:** a `PUT` or `DELETE` that has one must name a version or an upload. A tester of that found `DeleteObjects` and copies, which are now alike.
- **Cost:** none.
- **Test:** `TestX1094...` in `test/s3`.
