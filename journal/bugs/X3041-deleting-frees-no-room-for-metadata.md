# X3041. Deleting frees no room for metadata

- **Found by** independent testing of the operator's tools.
- **Class:** other promise.
- **Promise:** PR48. The runbook says that deleting goes on, and to make room. On a disk of its own, a metadata server has nothing else to delete.
- **Showed:** files filled the four metadata disks, of 256 MiB each. Every file was deleted. After 80 s not one MiB had been freed, and the empty grid still gave `ENOSPC`. Restarting the servers did not help. With disks of 1,200 MiB one site stayed full too, until a restart.
- **Cause:** deletions only add tombstones to the memtable. Pebble flushes and compacts as writes arrive, and a full server refuses those. Nothing in `meta/metadb` asks for a compaction, and the journal keeps its files too (`trim.go`). Read, not patched.
- **Fix:** open. While the disk is full, flush after deletions, and compact their ranges in steps that fit the reserve.
- **Test:** [the find](../../test/finds/X3041-deleting-frees-no-room-for-metadata.py).
