# X112. After K8, rclone could make only private files

- **Found by** a tester of the first fixes.
- **Showed.** rclone 1.60, set up as in the user's guide, made files of mode 0600. With any other `acl` it got 501.
- **Cause.** It always sends an ACL, and K8's fix took none but `private`.
- **Fix.** `bucket-owner-full-control` is accepted and asks for nothing, as at Amazon where a bucket has no ACLs. The guide sets it.
- **Test.** `TestX112...` in `test/s3`.
- **Cost.** None. A configuration from before needs that setting, or its new files are private.
