# X223. A job that had lost its lock stored through a mapping of another file

- **Found by** a tester of the first fixes.
- **Showed:** `flock LOCK job 3<>result` mapped that descriptor, and overwrote the next holder's result after a long cut.
- **Cause:** X141 binds a file to its writer's locks, but the kernel names no process when it writes a page back, and does not report `mmap`.
- **Fix:** As for any caller that cannot be seen, the user stands in. Pages that are written back are bound to all the exclusive whole-file locks of the users who have the file open for mapping.
- **Test:** `TestX223ALostLockStopsStoresToAFileThatWasOpenedBeforeIt`.
- **Cost:** Until a lost lock is let go, `msync` and `close` give `EIO` for stores by that user's other programs on the mount too.
