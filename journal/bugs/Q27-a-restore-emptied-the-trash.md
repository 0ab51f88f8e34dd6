# Q27. A restore emptied the backup's trash at once

- **Found by:** independent testing of recovery.
- **Showed:** a tree was in the trash at the backup, and was then put back. After the restore the first sweep ended it, though the stores had all of it.
- **Cause:** a restore or a promotion paused only the expiry of snapshots.
- **Fix:** all expiry asks `namespace.DueBefore`, which has the pause. The week begins with the new primary's first record.
- **Test:** `TestQ27TheTrashIsKeptForAWeekAfterARestore`.
- **Cost:** that week's room and quota.
