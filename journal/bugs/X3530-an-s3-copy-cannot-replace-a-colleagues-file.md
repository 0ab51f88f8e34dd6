# X3530. An S3 copy cannot replace a colleague's file

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** other promise.
- **Promise:** s3.md refuses a copy only onto "another user's file that is more open".
- **Showed:** ada copied her file of mode 660 onto bob's, of the same mode and group, and got 403 "operation not permitted". A put and a WebDAV `COPY` succeed, and so does the copy in 0.3.0.
- **Cause:** since X3491, `place` in `s3/put.go` may choose `Overwrite`, but still sends the mode, group and ACL that `protect` added. Only the owner may set those. Onto her own file of mode 600, the copy likewise opens it to 660.
- **Fix:** the guard is left out when the old file keeps its rights.
- **Test:** `TestX3530...` in `test/s3`.
- **Cost:** None.
