# X646: a move out of a cut-off site deleted a directory that had taken its file's name

- **Found by** a tester of X114's fix, by reading.
- **Cause:** WebDAV's DELETE made [X114](X114-move-out-of-a-cut-off-site.md)'s check only of what is a file now. S3's deletes no directory for a file's key.
- **Fix:** it gets 412 until the user has had a current description of the directory.
- **Test:** `TestX646AMoveOfAFileDeletesNoDirectoryThatHasTakenItsName`.
- **Cost:** X114's. A file beyond the 262,144 that a gateway remembers for a user is not covered.
