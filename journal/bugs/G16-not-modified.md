# G16. S3 answered "not modified" for a file that had been replaced

- **Found by** the review of 0f0cbb5.
- **Showed.** A GET with `If-Modified-Since` got 304 after a later close.
- **Cause.** New contents can have the same time as the old, or an earlier one.
- **Fix.** The header is ignored, as at the HTTPS gateway.
- **Test.** `TestG16...` in `test/s3`.
- **Cost.** Such a GET always brings the whole object.
