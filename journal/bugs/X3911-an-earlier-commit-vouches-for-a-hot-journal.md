# X3911. An earlier commit vouches for a hot journal

- **Found by:** independent testing of X3330's fix.
- **Class:** loss.
- **Promise:** quotas.md: a restore fails if it leaves "a journal that its own program is not known to have deleted".
- **Showed:** a driver filled a database and started a job, which died in a transaction. The driver removed the journal, and 3 s later the database. The restore exited 0 without the journal, and 43 of 50 rows showed the uncommitted change.
- **Cause:** `closedJournals.has` in `mount/journals.go` goes by name, and the commit's own removal does not use the note up. So for 10 s that thread's removal of any journal of that name counts as a commit.
- **Fix:** the note names the inode, which the primary checks. It lapses if another thread on that mount writes to the file.
- **Test:** `TestX3911...`.
