# X422. A backup of a history that had been given up passed for a current one

**Showed.** After a forced promotion, `twinfs backup --from` a server of the lost site, which was still cut off, succeeded with no warning. It replaced the last backup with one that lacked every save since the promotion.

**Cause.** [X108](X108-backup-with-no-primary.md)'s check compared only the numbers of records, and the history that was given up was the longer.

**Fix.** The state must have reached the epoch of the primary's note too.

**Test.** `TestX422AStateOfAnotherHistoryIsNoBackup`.

**Cost.** None.

**Found by** a tester of X108's fix.
