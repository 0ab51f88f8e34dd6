# X1410. An ETag of the history that was given up matched other contents

- **Found by** a tester of the operator's commands.
- **Showed:** two histories each edited a file once, and so gave it one generation. After `promote --lose`, the lost one's ETag got 304 from a `GET`, and 204 from a `PUT` with `If-Match`.
- **Cause:** generations jumped only at a file's next save. After a conflict the chosen history has used the same numbers already.
- **Fix:** a generation from before the last jump has an era (`Attr.era`), which is the number jumped to. It is in both gateways' ETags and in `client.Version`, and the primary checks it in a conditional change.
- **Cost:** a forced promotion or a restore ends the ETags of all files, except S3's digests: one more fetch, or one 412. An answer with a file's attributes reads one more key. Release 0.1.0's gateways and servers know no era.
- **Test:** `TestX1410...` in `internal/meta/namespace`.
