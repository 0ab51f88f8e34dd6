# A1. A project's owner read a file of mode 600 by restoring it twice

- **Found by:** independent testing of access control.
- **Showed:** she restored its old mode, opened it, and restored its newer contents.
- **Cause:** one inode was given both.
- **Fix:** an inode whose rights have changed is not used again. Nor is one in a directory that kept the caller out then, and has been touched since; the model of restores found that way. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestA1...`.
- **Cost:** undoing a `chmod` of the group's or others' rights takes a copy, by the file's owner or root.
