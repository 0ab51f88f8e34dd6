# X524: S3 copied the wrong object if its key ended in `?versionId=null`

- **Found by** a tester of the clients.
- **Showed:** `aws s3 mv` exited 0, gave the destination another object's bytes, and deleted the source.
- **Cause:** the library decodes `X-Amz-Copy-Source` before it cuts off the version.
- **Fix:** the gateway cuts first.
- **Test:** `TestX524ACopyIsOfTheKeyThatWasNamed`.
- **Cost:** a client that encodes the `?` of a real version is now told that there is no such key.
