# V6. One user's restore took a file out of another's trash

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** a file that had been moved to a home and deleted there was gone from that trash.
- **Cause:** any inode with no name was revived.
- **Fix:** only one that was deleted from the restored tree is. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestV6...`.
