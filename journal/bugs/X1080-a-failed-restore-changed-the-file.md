# X1080. A restore of a version that failed had already replaced the file

- **Found by** a tester of the core.
- **Showed:** `versions restore` exited 1, and the file had contents that were neither the wanted nor the present ones. That file had been replaced or deleted since the version.
- **Cause:** the old inode was given the name first, and reverted afterwards.
- **Fix:** it is reverted under a name of its own, and renamed last.
- **Cost:** one more commit if the name is free. A command that is killed can leave that other name, as it always could if the name was in use.
- **Test:** `TestX1080...` in `test`.
- **Since:** [X1125](X1125-a-restore-that-fails-late-renames-the-trash-entry.md) has made the restore one change, which replaces this fix.
