# H8. A cut-off site served an unfinished upload as its object

- **Found by** the review of 0f0cbb5.
- **Showed.** A flagged GET gave two parts, with their trailers, under the finished object's ETag.
- **Cause.** An upload and its object are one inode. Looking in older checkpoints for contents that the site has, the fallback found the upload.
- **Fix.** It passes over an inode that was unfinished in that state.
- **Test.** `TestH8...` in `test/s3`.
- **Cost.** None: such a file cannot be read there until its contents arrive.
