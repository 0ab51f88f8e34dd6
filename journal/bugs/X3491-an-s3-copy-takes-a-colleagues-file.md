# X3491. An S3 copy takes a colleague's file

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** other promise.
- **Promise:** s3.md: a copy "may not replace another user's file that is more open".
- **Showed:** a user copied her file of mode 640 over a colleague's of mode 666. It became hers, and he got 403. 0.3.0 keeps the owner.
- **Cause:** X3080 is fixed only for WebDAV. Nothing calls `treecopy.Guard.Replacing`, and `place` in `s3/put.go` still uses `Unlink` for every guarded copy.
- **Fix:** `place` asks `Guard.Replacing`, for whole copies and for those in parts.
- **Test:** `TestX3491...` in `test/s3`.
- **Cost:** such a copy first looks up the file that it replaces.
