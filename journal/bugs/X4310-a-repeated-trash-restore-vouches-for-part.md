# X4310. A repeated restore from the trash vouches only for the rest

- **Found by:** independent testing of [X4212](X4212-a-repeated-restore-of-a-version-vouches-for-nothing.md)'s fix. It is older than that.
- **Promise:** a restore vouches for the files that it puts back (limits.md).
- **Showed:** a deleted directory had 1,500 old files, and one that was made in an outage. During the catch-up `trash restore` was interrupted, and said to run it again. That restored the rest, and exited 0 on a two-site grid.
  After the loss of the site that had the new file, it gave `EIO`. A first run that is left to end waits, and the file survives.
- **Cause,** as read: `Dir.Restore` in `client/trash.go` goes by what is still in the trash. The first run had taken the file out, and was waiting for its copy.
- **Open.** No fix was built. Nothing records which files an earlier run took out, so the second would have to read the whole living tree, even to restore one file in a large project.
- **Test:** `test/finds/X4310-a-repeated-trash-restore-vouches-for-part.py`.
