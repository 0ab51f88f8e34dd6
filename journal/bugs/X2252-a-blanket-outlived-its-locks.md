# X2252. A blanket was in the way when no program had a lock

- **Showed,** in no release, when the sites were cut apart just after programs had locked and unlocked a file five times. The cut-off site refused a reader's shared lock with `EROFS`,
  and its `F_GETLK` showed a lock that nobody had taken. At the other site `F_SETLK` waited over 30 s.
- **Cause.** Only its holder could say what lay under a [blanket](../266-blanket-locks.md), and the cut kept anyone from asking.
- **Fix.** Each lock is set at the primary again. [286](../286-cached-reads-and-blankets-are-undone.md) has the options and the cost.
- **Test.** `TestX2252...`, in `test/posix`.
