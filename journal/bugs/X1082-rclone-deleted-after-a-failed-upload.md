# X1082. After a failed upload by WebDAV, rclone deleted the old file

- **Found by** a tester of the clients.
- **Showed:** `rclone sync` met a quota, and then there was no file, old or new.
- **Cause:** rclone follows any failed `PUT` with a `DELETE`, to remove what is left of it. A `PUT` here leaves the old file.
- **Fix:** the gateway refuses rclone's next `DELETE` of that path from that machine, once (`gateway/cleanups.go`).
- **Cost:** if rclone is killed in an upload, its next deletion of that file within ten minutes has to be repeated, which it does by default.
- **Left:** [X1085](X1085-rclones-delete-at-another-gateway.md).
- **Test:** `TestX1082...` in `test/access`.
