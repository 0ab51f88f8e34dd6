# H6. A presigned copy emptied its destination, and an append replaced it

- **Found by** the review of 0f0cbb5.
- **Showed.** Links from Amazon's libraries, with `x-amz-copy-source` or `x-amz-write-offset-bytes` in the query, were taken for plain PUTs.
- **Cause.** Every `x-amz-` parameter was let by, and ignored.
- **Fix.** A change may have only those on a list of harmless ones.
- **Test.** `TestH6...` in `test/s3`.
- **Cost.** A presigned PUT with metadata, tags, an ACL or a checksum in its query gets 501, where those were dropped in silence.
