# X4220. A lost range lets its holder's stores through

- **Found by:** independent testing of X4161's fix.
- **Promise:** once a job's exclusive lock is lost, all of its changes on that mount give `EIO` (limits.md).
- **Showed:** a process locked one byte, and its mount was frozen until another machine had the lock and had saved a result. The process then overwrote that through a mapping, and `msync` returned 0. With `munmap` in its place the result is lost too.
  It had the mapping from its parent. For a daemon that has closed the descriptor, the build before X4161's fix refused the stores. For a worker whose parent lives, it did not. A parent that has exited counts as living until it is reaped.
- **Cause:** `mayCoverStores` in `internal/access/mount/lockfiles.go` asks whether the file's opener descends from the lock's taker, but not whether the taker descends from the opener. If the opener has gone, it looks at the taker's descriptors, but not at its mappings.
- **Fix:** a range's lock also covers the files that its taker's ancestors opened, and again all of its user's whose opener has ended. The second undoes the fix of [X4161](X4161-a-lost-range-drops-a-daemons-stores.md), whose error is less bad than this loss.
  The taker's mappings are not read. That can need its memory's lock, which a fault or a `munmap` may hold while it waits for this very write-back.
- **Cost:** a parent's own stores give `EIO` while its child holds a lost range.
- **Test:** `TestX4220...` in `test/posix`.
- **Still open:** [X4291](X4291-a-lost-range-misses-a-file-that-was-handed-over.md).
