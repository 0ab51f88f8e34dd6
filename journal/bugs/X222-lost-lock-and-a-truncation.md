# X222. A job that had lost its lock still truncated a file that was opened before it

- **Found by** a tester of the first fixes.
- **Showed:** `ftruncate` emptied the next holder's result, and `fallocate` changed it, through a descriptor that the job had inherited.
- **Cause:** X141 guarded only `write`.
- **Fix:** Both are guarded as a write is.
- **Test:** `TestX222ALostLockStopsOtherChangesToAFileThatWasOpenedBeforeIt`.
- **Cost:** As X141's.
