# X3928. A recovered database fails its restore

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** a journal that its program had finished with is left out, and the restore succeeds (quotas.md).
- **Showed:** a reader rolled a hot journal back and deleted it. After a later `rm -r`, both `trash restore` and `cp -r .twinfs-versions/run@TIME` failed. They worked before the fix of X3330.
- **Cause:** `closedJournals.note` in `internal/access/mount/journals.go` needs a write to the journal, and a recovery writes only the database.
- **Fix:** a thread that has opened a journal for writing and closed it counts as its writer, since a rollback does that.
- **Test:** `TestX3928...`.
