# W4. S3 replaced and deleted through a bucket that is a link

- **Found by** independent testing of the gateways.
- **Showed.** With `latest -> run7`, requests to the bucket `latest` destroyed run7's files.
- **Cause.** Only the path below the bucket was judged.
- **Fix.** Both gateways ask `resolve`, which judges the whole path from the key's root.
- **Test.** `TestW4...` in `test/s3`.
- **Cost.** A deletion takes one or two more look-ups.
