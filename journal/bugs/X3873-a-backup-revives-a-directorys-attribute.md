# X3873. A backup revives a directory's attribute

- **Found by:** independent testing of the operator's tools.
- **Promise:** the runbook's incremental backup restores the tree.
- **Showed:** an extended attribute that was removed from a directory between two backups was back after the restore.
- **Cause:** the runbook's steps unpack over the directory that is there, and `tar` only adds attributes to it. `snapshot diff` does list the directory.
- **Fix:** the runbook's steps clear the attributes of the changed directories first.
- **Test:** `TestX3873...`, which runs those lines.
