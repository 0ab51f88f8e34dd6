# X21. A job that had lost its lock overwrote the next holder's files

- **Found by** a developer, while working on related bugs.
- **Showed:** `flock LOCK job` was cut off for longer than `session_timeout`. Another took the lock and saved a result, and after the heal the job replaced it.
- **Cause:** A lost lock stopped changes only to the locked file.
- **Fix:** `mount/lockfiles.go`. An exclusive lock on a whole file remembers who took it. While it is lost and not let go, the mount refuses the changes of that process's descendants, and of the process itself if it has one thread. If the taker has exited, its parent stands in. Files that they opened under the lock save nothing.
- **Test:** `TestX21AJobThatHasLostItsLockChangesNoOtherFile`.
- **Cost:** While a mount has such a lock, each open for writing reads the caller's ancestors from `/proc`.
- **Left:** files that were opened before the lock, which X141 fixes, and X145. Refusing all of the user's changes would have failed unrelated jobs, whose open files are promised to outlast a cut.
