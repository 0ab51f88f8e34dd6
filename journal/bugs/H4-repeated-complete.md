# H4. A repeated CompleteMultipartUpload got 412 for its own success

- **Found by** the review of 0f0cbb5.
- **Showed.** Sent twice at once, with `If-None-Match: *`, one got 412 or 500.
- **Cause.** Only `NoSuchUpload` made the gateway look whether the upload had been finished.
- **Fix.** It looks after any failure.
- **Test.** `TestH4...` in `test/s3`.
- **Cost.** None.
