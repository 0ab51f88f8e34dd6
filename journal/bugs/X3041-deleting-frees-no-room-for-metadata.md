# X3041. Deleting frees no room for metadata

- **Found by** independent testing of the operator's tools.
- **Class:** other promise.
- **Promise:** the runbook says that deleting goes on, and to make room. On a disk of its own, a metadata server has nothing else to delete.
- **Showed:** files filled the four metadata disks, of 256 MiB each. Every file was deleted. After 80 s not one MiB had been freed, and the empty grid still gave `ENOSPC`. Restarting the servers did not help. With disks of 1,200 MiB one site stayed full too, until a restart.
- **Cause:** deletions only add tombstones to the memtable. Pebble flushes and compacts as writes arrive, and a full server refuses those. Nothing in `meta/metadb` asks for a compaction, and the journal keeps its files too (`trim.go`). Read, not patched.
- **Fix:** a full server flushes after deletions, compacts the tables that have them, and keeps only two spare journal files. That freed nothing in this story, which had a second cause: full servers step aside, so the safety net caught every file, and it always kept 10,000 items. It now keeps fewer if their attributes pass 16 MiB.
- **Test:** `TestX3041...`, in `meta/metadb` and `meta/sessions`.
