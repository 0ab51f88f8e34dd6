# X3111. Renaming a directory in an outage marks no file below it

- **Found by:** a review of the fixes to confirmations.
- **Showed:** the mark names both sites, though one has no such path. This is what is left of Y26.
- **Cause:** only files whose own inodes are written are marked.
- **Fix:** open. Reading a mark would have to look at the directories above.
- **Test:** `TestX3111TheMarkFollowsTheNamesOfDirectoriesAbove`, which is expected to fail.
