# X141. A job that had lost its lock still wrote to a file that was opened before it

- **Found by** a tester of the first fixes.
- **Showed:** `flock LOCK job >>result` added to the next holder's result. The shell opens that file before the lock is taken.
- **Cause:** X21 bound a file to locks only at its open.
- **Fix:** A write binds it to the locks that the writer works under, and is refused if one is lost.
- **Test:** `TestX141ALostLockStopsWritesToAFileThatWasOpenedBeforeIt`. Its case of a late save passed before too.
- **Cost:** While a mount has such a lock, a file's first write by another thread, or after another lock, reads `/proc`. A log that the job has written to takes nobody's writes through that descriptor until the lost lock is let go.
