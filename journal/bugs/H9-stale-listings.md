# H9. Stock tools deleted good files on the strength of a cut-off site's listing

- **Found by** the review of 0f0cbb5.
- **Showed.** `rclone rmdirs` deleted a confirmed file, and `aws s3 sync --delete` a local one. Both exited 0.
- **Cause.** A possibly stale listing was flagged in a header that they never see.
- **Fix.** Both gateways refuse such a listing, or its "not found", with 503. `Twinfs-Stale: accept`, or a key made with `--accept-stale`, asks for it. The file browser does, as it shows the flag.
- **Test.** `TestH9...` in `test/access` and `test/s3`.
- **Cost.** Availability: stock tools cannot list at a cut-off site. A key has one more field. A named file is still read, flagged, so a tool that moves one out across a cut should send `Twinfs-Stale: refuse`.
