# B1. `versions discard` left what an editor had replaced

- **Found by:** independent testing of the commands' reports.
- **Showed:** a password that `sed -i` had removed could still be read.
- **Cause:** it discarded only the versions of the inodes that have the names now.
- **Fix:** it also discards the deleted files that had those names.
- **Test:** `TestB1...`.
