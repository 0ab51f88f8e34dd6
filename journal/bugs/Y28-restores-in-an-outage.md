# Y28. Restores in an outage left files on one machine

- **Found by** independent testing of saves across outages.
- **Showed:** files came back from the trash, a version and a snapshot. One store's loss then lost them.
- **Cause:** giving an old inode its name again checked no copies.
- **Fix:** such a change vouches for the file, at [one gate](../331-one-gate-for-confirmations.md).
- **Test:** `TestY28ARestoreInAnOutageWaitsForASecondMachine`.
- **Cost:** the restore waits for the copy.
