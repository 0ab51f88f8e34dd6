# X1090. A killed client's late move passed a `chmod` that was made by a second name

- **Found by** a tester of [X975](X975-a-late-move-of-a-directory.md)'s fix.
- **Cause:** only saves noted the directories of all of a file's names.
- **Fix:** changes of attributes do too.
- **Cost:** such a change reads all of the file's names.
- **Test:** `TestX1090...` in `meta/namespace`.
