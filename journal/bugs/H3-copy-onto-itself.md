# H3. A change of metadata undid a confirmed PUT

- **Found by** the review of 0f0cbb5.
- **Showed.** A `CopyObject` onto itself, beside a PUT, brought the old bytes back.
- **Cause.** The copy was committed with no condition.
- **Fix.** It depends on its source's version, and begins again if that has changed. A part that is copied from the upload's own object records the version in its trailer, and the upload's end depends on that.
- **Test.** `TestH3...` in `test/s3`.
- **Cost.** A part's trailer has an optional field, `of`, which older gateways ignore.
