# X3765. A backup splits the hard links of a directory that has moved

- **Found by:** a review of the fix of [X3872](X3872-an-incremental-backup-splits-hard-links.md).
- **Shows:** if a directory with one of a file's names is moved between two backups, the names come back as separate files.
- **Cause:** the file has not changed, so `snapshot diff` does not list its other name.
- **Fix:** the diff walks a file's other names below the first of its new paths, so it lists each once and keeps nothing between pages.
- **Cost:** the backup has those names too, but the bytes only once.
- **Test:** `TestX3765...`.
