# K8. S3 accepted `private`, and published the object

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Showed.** Bob read an object that Ada had put with `x-amz-acl: private`.
- **Cause.** The header was ignored.
- **Fix.** A put, a copy or a multipart upload with it makes a file of mode 0600, which inherits nothing from one that it replaces. A bucket gets 0700. Other ACLs and grants get 501, but see X112.
- **Test.** `TestK8...` in `test/s3`.
- **Cost.** Clients that send `private` by default, as rclone and s3cmd may, now make private files. An upload's label has one more field, which an older gateway ignores.
