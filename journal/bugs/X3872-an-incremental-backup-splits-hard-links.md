# X3872. An incremental backup splits hard links

- **Found by:** independent testing of the operator's tools.
- **Promise:** the runbook's incremental backup restores the tree.
- **Showed:** after `ln one two` between two backups, the names came back as two files. A write to one then misses the other, and a `cp -al` of a tree takes its room again.
- **Cause:** `diff.compare` in `internal/meta/namespace/snapdiff.go` does not list the old names of a file that has a new one. `tar` sees only the new name, and stores a plain file.
- **Fix:** every name of a file that has several is listed if its `ctime` has changed.
- **Test:** `TestX3872...`.
- **Cost:** such a file is backed up again when it loses a name too.
- **Fixed later:** [X3765](X3765-a-backup-splits-the-links-of-a-moved-directory.md).
