# X1121. `node remove` took the copies of a long write that was under way

- **Found by** a tester of the operator's tools.
- **Showed:** 1,100 MiB were written and not yet saved. The store that had them at each site was drained and removed. The `fsync` gave `EIO`, and the file was empty.
- **Cause:** the client frees a full blob once the stores have it. No file has those copies yet, so draining did not move them, and the removal passed them over.
- **Fix:** the client moves such an upload off any store that is draining or given up (`files/unsaved/move.go`), and reports which stores it relies on (`Hold.upload_stores`).
  A removal asks the store for its newest copies, and waits for each session with an uncommitted one there until it has reported since, without naming the store (`repair/uploads.go`).
  The copies on a draining store do not count against their writer, so that there is room for the new ones.
- **Not built:** waiting for the save. An idle writer, or one that keeps its file open after giving up an upload, would have held the removal up for ever.
- **Tests:** `TestX1121...` in `files`, `meta/repair`, `meta/sessions` and `test`.
- **Cost:** a field in protocol 5. A client with such uploads lists the stores every 2 to 15 s, and may wait up to 1 s for that at the end of a full blob.
  A removal waits for the moves and two reports. A writer that has died with an uncommitted copy there delays it until `session_autoclose` (10 minutes).
- **Beside release 0.1.0:** its clients neither move nor report their uploads, so a removal waits until such a copy is saved, or its session has ended (`Manager.HidesUploads`).
  Its primary would not wait, so `node remove` asks in a way that it refuses (`REMOVE_SAFELY`): only `--force` removes a store until it is upgraded.
  That release's own command, sent to its own primary, does as it always did.
