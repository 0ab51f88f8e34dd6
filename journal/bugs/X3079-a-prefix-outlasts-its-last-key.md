# X3079. A prefix outlasts its last key

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** wrong answer.
- **Promise:** a directory goes with its last key.
- **Showed:** when an administrator, or a colleague in a bucket shared by a default ACL, deleted the last key, the prefix stayed in listings and a `PUT` of its name got 409. So does, for the same user, a prefix that a copy made after a source folder of mode 750. 0.3.0 removes both.
- **Cause:** since 02317422, `isAsMade` compares the directory's group with the deleter's primary group, even for one that S3 made.
- **Fix:** an implied directory notes its maker's group, and is compared with that.
- **Test:** `TestX3079...` in `test/s3`.
- **Cost:** one more attribute on each implied directory.
