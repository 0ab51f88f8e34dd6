# X1085. rclone can still delete a file after an upload that the gateway does not know to have failed

- **Found by** [X1082](X1082-rclone-deleted-after-a-failed-upload.md)'s fixer, as what that leaves.
- **Shows:** as X1082, if the `DELETE` goes to another gateway or one that has restarted, if the `PUT` never arrived or only its reply was lost, or if rclone is given another `--user-agent`.
- **Why it cannot be refused:** that `DELETE` has the same bytes as one that is meant, by a user who may delete the file. A gateway that saw no failure cannot tell them apart.
- **Tried:** X1082's fix. rclone sends no such request through S3, and a project's trash keeps the file.
- **Fix:** [the safety net](../140-the-safety-net.md) keeps whatever WebDAV deletes, for seven days.
- **Test:** `TestX1085...` in `test/access`. It used to demand a refusal, and now restores the file.
