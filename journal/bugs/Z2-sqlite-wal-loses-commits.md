# Z2: SQLite in WAL mode lost commits between two machines

- **Found by:** independent testing of the documented limits.
- **Showed:** two jobs took turns, and 18 of 20 committed rows were gone.
- **Cause:** SQLite locks only its `-shm` file, so each machine read old frames of the log.
- **Fix:** [one mount at a time](../351-sqlite-wal.md) has SQLite's lasting lock.
- **Test:** `TestZ2...`
- **Cost:** a second machine is refused while the first has the database open.
