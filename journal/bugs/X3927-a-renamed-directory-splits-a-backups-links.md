# X3927. A renamed directory splits a backup's links

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** the runbook's incremental backup restores the tree.
- **Showed:** `data` and `draft/data` were one file. After `mv draft final`, they came back as two. The fix of X3872 left this.
- **Cause:** `compare` in `internal/meta/namespace/snapdiff.go` lists the other names only if the file's `ctime` has changed, which a directory's rename does not do.
- **Fix:** that of [X3765](X3765-a-backup-splits-the-links-of-a-moved-directory.md), which is the same bug.
- **Test:** `TestX3765...`.
