# V4. A restore could not bring back what was moved, if a link or a directory had its name

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** every run failed with "already exists" or "directory not empty".
- **Cause:** the client made copies by rules of its own.
- **Fix:** the primary makes every new inode, and clears its way by the one rule. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestV4...`.
