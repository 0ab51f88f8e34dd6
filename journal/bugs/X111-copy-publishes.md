# X111. Moving a private object published it

- **Found by** a tester of the first fixes.
- **Showed.** Bob read the copy of an object that Ada had put as `private`. `aws s3 mv` makes such a copy.
- **Cause.** A copy was private only if it asked again.
- **Fix.** A copy of a file with no rights for its group or others is private, whole or in parts.
- **Test.** `TestX111...` in `test/s3`.
- **Cost.** A part's trailer has an optional field, `private`, which older gateways ignore.
