# X4161. A lost range drops a daemon's stores

- **Found by:** independent testing of X4124's fix.
- **Promise:** a lost lock stops only its own job's changes (limits.md).
- **Showed:** one program lost its lock on a byte. A daemon of that user's had no lock, and had mapped a file before it forked and its parent exited. Its stores were dropped, and `msync` gave `EIO`. Before X3706's fix they were saved.
- **Cause:** `mayCoverStores` in `internal/access/mount/lockfiles.go` knows only the process that opened the file, and takes one that has ended for part of every job.
- **Fixed, and undone:** if the opener had exited, a process's own lock on a range covered the file only if that process had it open. But a mapping needs no descriptor, so a daemon could overwrite the next holder's work ([X4220](X4220-a-lost-range-lets-its-holders-stores-through.md)).
- **Open,** as is [X4290](X4290-an-open-files-lost-range-drops-a-daemons-stores.md), for an open file description's lock. See [441](../441-five-attempts-at-the-mount.md).
- **Test:** `TestX4161...` in `test/posix`, which is expected to fail.
