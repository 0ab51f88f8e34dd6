# X3500. A restore undoes a commit that met a failover

- **Found by:** independent testing of the trash under faults.
- **Class:** loss.
- **Promise:** quotas.md: a journal that was deleted as a change ended stays in the trash.
- **Showed:** 48 SQLite jobs each made their last commit as a site died, with a round trip of 40 ms. All succeeded. `trash restore` of the directory, for another file, then undid several of those commits. At 9 ms the failover took just under 2 s, and none was undone.
- **Cause:** `Guard.Judge` in `history/removal.go` calls a journal wanted if it was deleted 2 s or more after the last write, even beside a database that was never deleted. The failover delayed the `unlink` by that much.
- **Fix:** no journal comes back beside a live database without `--all`. One that was deleted late, and well before its database, is doubtful.
- **Test:** `TestX3500...` in `internal/client/history`.
