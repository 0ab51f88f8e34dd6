# X1165. A primary of release 0.1.0 carried out the check of a version

- **Found by** a tester of [X1124](X1124-a-refused-restore-renamed-the-trash-entry.md)'s fix, with which it came.
- **Showed:** `versions restore` raced with `trash restore`, failed, and had reverted the file.
- **Cause:** that primary ignores `only_check`, and refused only while the file was still deleted.
- **Fix:** the check names the version by its negation, which no file has.
- **Cost:** none.
- **Test:** `TestX1165...` in `meta/namespace`.
- **Since:** [X1125](X1125-a-restore-that-fails-late-renames-the-trash-entry.md) has made the restore one change, which replaces this fix.
