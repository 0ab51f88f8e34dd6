# X223. A job that has lost its lock stores through a mapping of a file that was opened before it (open)

- **Showed:** `flock LOCK job 3<>result` mapped that descriptor, and overwrote the next holder's result after a long cut.
- **Cause:** X141 binds a file to its writer's locks, but the kernel names no process when it writes a page back, and does not report `mmap`.
- **Not fixed:** No fix was tried. The file could be bound by who opened it, but that may be the shell, whose other files have nothing to do with the lock.
- **Test:** `TestX223ALostLockStopsStoresToAFileThatWasOpenedBeforeIt`, marked.
