# X3330. A stalled removal loses a hot journal

- **Found by:** a review of the fix of U5.
- **Class:** loss.
- **Showed:** a job died in a transaction. Its journal was removed at once, and its database 3 s later. A restore called the journal spent, and half of the transaction showed.
- **Cause:** the names and times are those of a commit that is followed by a removal, where the journal must stay deleted.
- **Fix:** the trash records that a journal was removed by the thread that had just written and closed it. Any other is in doubt, so the restore fails and names it. See [410](../410-who-removed-a-journal.md).
- **Test:** `TestX3330...`.
- **Cost:** a restore also fails for a commit from before the upgrade was finished, or by a program that the mount cannot see. It has then brought back all but the journal.
