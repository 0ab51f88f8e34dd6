# X53. `trash restore` passed over files with paths beyond 4,096 bytes

- **Found by** a developer, while working on related bugs.
- **Showed:** a tree came back without its deepest files, and the command succeeded.
- **Cause:** the listing spells them `?/NAME`, and they were chosen by path.
- **Fix:** they come back with their directory, which is known by its number. See X105 for the rest.
- **Test:** `TestX53ARestoreReachesFilesWithVeryLongPaths`.
- **Cost:** none.
