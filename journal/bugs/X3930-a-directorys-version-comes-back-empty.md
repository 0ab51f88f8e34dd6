# X3930. A directory's version comes back empty

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** `NAME@TIME` is what the name had, and `versions restore` gives that back (versions.md).
- **Showed:** `.twinfs-versions/run@TIME` listed a file. The restore printed nothing, exited 0, and left `run` empty. Release 0.3.0 does the same.
- **Cause:** `cmd/twinfs/versions.go` calls `RestoreEarlier`, and not `RestoreEarlierTree`. Only the Go package says that a directory comes back empty.
- **Fix:** the command calls `RestoreEarlierTree`, as the browser does, and fails if it leaves anything.
- **Test:** `TestX3930...`.
