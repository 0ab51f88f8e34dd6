# X102. Work left from before a backup got a file merged after it

- **Found by** a tester of the first fixes.
- **Showed:** a file with a large cut just before a backup was compacted afterwards, with no save, and so lost to a restore.
- **Cause:** T10 spared only the files that were in compaction's queue, and a deferred release puts one there later.
- **Fix:** the note has its record too, and a file last saved no later than that is spared.
- **Test:** `TestX102AFileIsNotMergedForWorkThatWasLeftFromBeforeABackup`.
- **Cost:** as T10's. The key `P` has a second number.
