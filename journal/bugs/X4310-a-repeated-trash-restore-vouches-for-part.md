# X4310. A repeated restore from the trash vouches only for the rest

- **Found by:** independent testing of [X4212](X4212-a-repeated-restore-of-a-version-vouches-for-nothing.md)'s fix. It is older than that.
- **Promise:** a restore vouches for the files that it puts back (limits.md).
- **Showed:** a deleted directory had 1,500 old files, and one that was made in an outage. During the catch-up `trash restore` was interrupted, and said to run it again. That restored the rest, and exited 0 on a two-site grid.
  After the loss of the site that had the new file, it gave `EIO`. A first run that is left to end waits, and the file survives.
- **Cause,** as read: `Dir.Restore` in `client/trash.go` goes by what is still in the trash. The first run had taken the file out, and was waiting for its copy.
- **Fix:** a restore into a directory that is in place then reads the tree, and confirms each file that has come out of the trash before, as an `fsync` would. The inode shows that: its birth is later than its first save.
  [497](../497-wrong-answers-of-the-browser-and-the-mount.md) has the other options.
- **Cost:** a listing of each directory that stayed, after the files are back, and a request for each file that was ever restored. A restore of a deleted path pays nothing.
- **For users:** to get one file back in a large project quickly, name that file.
- **Limits:** it misses a file in a directory that the caller may not list, and one that was restored with the primary's clock set back to before its first save.
- **Test:** `TestX4310...` in `client`.
