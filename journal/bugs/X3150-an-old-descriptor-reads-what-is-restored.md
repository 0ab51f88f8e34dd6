# X3150. An old descriptor reads what is restored in place

- **Found by:** the model of restores, at seed 84 of `TestRestoresOnlyAddAndReplace -restore-seeds 100`.
- **Showed:** a private file's secret was overwritten, and the file got a public hard link for a while. Whoever opened it then read the secret after a restore.
- **Cause:** an inode does not remember that it was once exposed, so the restore uses it again. A later write would show in the same way.
- **Fix:** an inode counts its exposures, and old contents go only into one whose count is the snapshot's. See [366](../366-what-a-restore-may-reveal.md).
- **Test:** `TestX3150...`, and the model.
- **Cost:** a new field in the inode, once protocol 6 is retired. Such a file comes back as a copy.
