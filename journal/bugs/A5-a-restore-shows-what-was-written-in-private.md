# A5. A restore showed what another had written in a private directory

- **Found by:** independent testing of access control.
- **Showed:** forms that had been moved there and filled in came back with those contents as versions.
- **Cause:** the inode came back with its past, which its owner may read.
- **Fix:** what has been moved is copied. No inode that has been written since comes out of a private directory, even by a hard link; the model of restores found that way. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestA5...`.
