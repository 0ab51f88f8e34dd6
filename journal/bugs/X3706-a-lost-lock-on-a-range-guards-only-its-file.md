# X3706. A lost lock on a range guards only its own file

- **Found by:** a review of J1's fix.
- **Shows:** a job locked one byte of a lock file, and its mount was frozen until another machine had the lock. The job then overwrote that holder's result, in another file. Its writes to the locked file were refused.
- **Cause:** `noteLock` took only a lock on a whole file for one that guards a job.
- **Fix:** every exclusive lock guards, until its owner has no exclusive byte left. So a whole lock now outlasts the unlock of a part, and each owner of an open file has its own guard.
  A process's own lock on a part covers that process and its descendants. It does not cover others that merely have the file open, as every user of a database does.
- **Cost:** each SQLite transaction writes a local note, and its unlock saves what its process has written to other files meanwhile.
- **Test:** `TestX3706...`
