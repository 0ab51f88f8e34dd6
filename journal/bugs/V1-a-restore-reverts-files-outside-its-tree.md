# V1. A restore reverted files outside its tree

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** after `cp -al run7 run8` and edits in run8, restoring run7 undid those edits.
- **Cause:** an inode that had had several names was reverted and linked, wherever its names were now.
- **Fix:** an inode is used again only if all its names are old ones in the tree. Any other file is copied. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestV1...`.
- **Cost:** copies take time and room. Renames are no longer undone.
