# G9. An S3 listing by markers left out keys, or never ended

- **Found by** the review of 0f0cbb5.
- **Showed.** A page ended at a name with a control character, or a byte that is not UTF-8.
- **Cause.** XML made that U+FFFD, in `NextMarker` too.
- **Fix.** Without `encoding-type=url`, a page with such a name fails, and so does a list of uploads. Such a directory is not listed as a bucket.
- **Test.** `TestG9...` in `test/s3`.
- **Cost.** One such name fails the listings of clients that do not ask for the encoding.
