# W10. `rclone move` through S3 onto a link to its source deleted every file for good

- **Found by** independent testing of the gateways.
- **Showed.** rclone found each file at the destination already, deleted the source, and reported success.
- **Cause.** Only WebDAV's `DELETE` asked for the safety net.
- **Fix.** Both gateways get their clients from `Clients.Admit`, which makes them recoverable. rclone still deletes the files, which can now be restored. See [345](../345-one-rule-for-the-gateways.md).
- **Test.** `TestW10...` in `test/s3`.
- **Cost.** What S3 deletes or replaces takes room on the stores for up to seven days, though no quota.
