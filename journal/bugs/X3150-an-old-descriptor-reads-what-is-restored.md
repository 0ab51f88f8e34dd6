# X3150. An old descriptor reads what is restored in place

- **Found by:** the model of restores, at seed 84 of `TestRestoresOnlyAddAndReplace -restore-seeds 100`.
- **Showed:** a private file's secret was overwritten, and the file got a public hard link for a while. Whoever opened it then read the secret after a restore.
- **Cause:** an inode does not remember that it was once exposed, so the restore uses it again. A later write would show in the same way.
- **Fix:** open. Record in the inode when its names or rights last changed, which is a new format. Its `ctime` will not do, since every write moves that.
- **Test:** `TestX3150...`, expected to fail.
