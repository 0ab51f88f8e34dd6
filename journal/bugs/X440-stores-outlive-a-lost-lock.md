# X440. Stores that were made under a lost lock were saved once it had been let go

- **Found by** a tester of [X223](X223-lost-lock-and-a-mapping.md)'s fix.
- **Showed:** `flock LOCK job` mapped a file, closed it, stored and exited, and so overwrote the next holder's result after a long cut. So did a job that unlocked before its `msync`.
- **Cause:** The lock was checked when the stores were saved, and one that has been let go stops nothing.
- **Fix:** It is checked as each page is written back too. Before a lost lock is let go, by an unlock or a `close`, the pages that its user could have stored to are written back.
- **Test:** `TestX440StoresUnderALostLockAreNotSavedOnceItIsLetGo`.
- **Cost:** Letting go of a lost lock drops that user's mapped pages. What their other programs had stored and not saved is dropped with the job's, and their `msync` gives `EIO`.
