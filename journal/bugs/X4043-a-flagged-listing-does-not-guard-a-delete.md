# X4043. A flagged listing does not guard a `DELETE`

- **Found by:** independent testing of the gateways.
- **Promise:** for a day after a flagged answer about a file, your `DELETE` of any other version gets 412 (gateway.md).
- **Showed:** `rclone move` with `Twinfs-Stale: accept` listed a folder at a cut-off site, and found its file at the destination already. After the heal it deleted a newer version, and exited 0. S3's listings guard nothing either. Nor does a flagged `GET` guard a `DELETE` of the file's folder.
- **Cause:** `list` in `internal/access/gateway/get.go` notes only what was asked about, and not its entries. `list` in `internal/access/s3/list.go` notes nothing.
- **Fix:** a flagged listing notes each of its files, over WebDAV and S3. A folder's `DELETE` first checks the files below it, if its user has had any flagged answer.
- **Cost:** whoever lists over 262,144 files flagged reaches the log's bound, and must send `If-Match` to delete any file for a day.
- **Test:** `TestX4043...`.
