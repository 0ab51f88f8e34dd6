# X4044. A listing misses a tree that is replaced

- **Found by:** independent testing of the gateways, which checked every listing under load.
- **Promise:** `COPY` and `MOVE` replace a tree in one step (gateway.md), and S3 serves the same tree with the same promises (s3.md).
- **Showed:** with no fault, a `MOVE` replaced a folder by one with the same names. An S3 listing that was under way gave 200, unflagged, with none of those keys. That happened for 24 of 30 moves. A tool that mirrors a listing deletes what it lacks.
- **Cause:** `walk.visit` in `internal/access/s3/walk.go` enters a directory by the inode that its parent's page had, long before. That one has since been set aside and emptied, and an absent one is passed over. The name is not looked up again.
- **Fix:** after listing a directory, a prefix or the bucket, the walk looks its name up again. If another directory has it, it takes back what it listed and lists that one.
- **Cost:** one more look-up for each directory, and three for each page. Not timed.
- **Test:** `TestX4044...` in `test/s3`, which failed without the fix.
