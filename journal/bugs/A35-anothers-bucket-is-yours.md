# A35. `CreateBucket` called another user's bucket yours

- **Found by** independent testing of the gateways.
- **Showed.** A user went on to put a draft there, which its owner read.
- **Cause.** Any directory got that answer, so that clients would go on into shared projects.
- **Fix.** Another user's directory gets it only if its group class may write, the caller may list it, and not everyone may make names in the root.
- **Test.** `TestA35...` in `test/s3`.
- **Cost.** None.
