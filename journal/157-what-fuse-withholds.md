# 157. What FUSE withholds

*2027-01-08.*

**Problem.** The documents had caveats that are losses, wrong results or leaks under default settings. Each had to be fixed, refused, or shown to be beyond the mount.
FIFOs [are refused](155-callers-that-cannot-be-seen.md). These are the rest. `test/posix` pins each, in `withheld_test.go` and `guards_test.go`. None is about a `close`, an `fsync` or an open, so none touches the five promises.

| caveat | why it is not the mount's | what else was thought of (reasoned) |
|---|---|---|
| `syncfs` saves nothing | The kernel sends no request: `--debug` showed none on Linux 7.3. From memory, it does so only for virtiofs and `fuseblk`. | A `fuseblk` mount needs root and a block device. |
| `>` empties a file whose save then fails | A local disk empties it at the open too. The test runs on both. | Putting the truncation off would let it erase another machine's later save. |
| `RWF_APPEND` by AIO or `io_uring` overwrites | The kernel picks its own end as the offset, and sends the open file's flags. That is byte for byte the `pwrite` of a rank that fills the block after its own. | Refusing such writes would fail parallel writers. |
| SQLite's WAL across machines | A load or store in a mapped page sends nothing. Bytes may stay unseen until a sync or an unlock, and WAL reads its index with neither. | Letting only one machine map a file for writing breaks `numpy.memmap`. Going by the name `-shm` is a guess. |
| Two machines lock one directory | FUSE has no lock operation for directories, so no request is sent. | An open cannot be refused for a lock that may follow. |
| `inotify` shows the names in a directory of mode 0711 | Whoever may search it may make it their working directory, and a watch on `.` sends nothing. Only names that this machine uses are shown. | `default_permissions` closes it, but refuses the groups that only the grid knows. It stays an option. |
