# X109. A rollback left a new file that was made outside any project

- **Found by** a tester of the first fixes.
- **Showed:** it said that the age was unknown, and failed.
- **Cause:** only inodes in projects were stamped with when they were made.
- **Fix:** every new inode is. One that release 0.1.0 made outside is still left, and named.
- **Test:** `TestX109ARollbackRemovesANewFileThatWasMadeOutsideAnyProject`.
- **Cost:** from 4 to about 20 bytes for each inode outside a project, in fields that release 0.1.0 reads.
