# X242: a version's grant uncovers what was cut off the present file

- **Found by** a tester of the first fixes.
- **Seen:** a way round G6's fix. Mallory opened an earlier version, renewed that grant as an open of the file, and was shown a secret that had come and gone since.
- **Cause:** such a grant covers all of the inode's blobs, but hid only parts of the version's.
- **Fix:** it also hides what the present file does not use, unless the version uses that.
- **Test:** `TestX242AVersionsGrantUncoversNothingThatTheFileHadLater`.
- **Cost:** opening a version also goes through the present file's extents.
- **Left:** X210.
