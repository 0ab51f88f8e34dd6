# G15. One S3 key could take gigabytes of its gateway

- **Found by** the review of 0f0cbb5.
- **Showed.** 24 requests of 4 MiB, full of empty elements, took 3 GiB.
- **Cause.** A document was bounded in bytes, but not in what it is decoded to, nor in how many were at work.
- **Fix.** Its elements are counted before it is decoded, and a user has 2 MiB of documents at work, or two large ones.
- **Test.** `TestG15...` in `test/s3`.
- **Cost.** A user's large `DeleteObjects` and `CompleteMultipartUpload` requests wait for each other.
