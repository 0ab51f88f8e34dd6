# X3570. A restore leaves a hot journal behind

- **Found by:** independent testing of the trash.
- **Class:** loss.
- **Promise:** quotas.md: a restore "fails if it leaves one that the removal may have taken".
- **Showed:** an SQLite job died in a transaction, and `rm *` took its directory's files. The database was restored, and then the directory. Both commands exited 0, and the second called the journal spent. 468 of 500 rows then had the uncommitted update. Any file `NAME-journal` is left so, even beside a directory `NAME`. 0.3.0 brings the journal back.
- **Cause:** X3500's fix. `Guard.Judge` in `history/removal.go` calls a journal spent if its database is present and it went within ten minutes of the last write. It cannot see that the database was deleted with it, and has come back.
- **Fix:** such a journal is doubtful if the database has been altered since it went, so the restore fails and names it. A directory guards nothing.
- **Test:** `TestX3570...` in `internal/client/history`.
- **Cost:** a restore in place also fails for a spent journal, if its database has since been restored or given a `chmod`, and not written.
