# X114. A move out of a cut-off site gets an old file, and deletes the new one (open)

- **Showed.** The requests of `aws s3 mv s3://bucket/key .`: a flagged GET during a cut, and a DELETE once it has healed.
- **Cause.** Stock tools neither see the flag nor put a condition on their DELETE.
- **Not fixed.** A gateway cannot tell that DELETE from one that is meant, which must succeed, and it may come to the other gateway. Refusing the GET would break the promise that a cut-off site is read. So only the client can avoid it, with `Twinfs-Stale: refuse` or `If-Match`. A project's trash keeps the file.
- **Test.** `TestX114...` in `test/s3`, which is expected to fail.
