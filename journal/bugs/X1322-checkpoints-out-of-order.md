# X1322. After a restart, checkpoints were read in the wrong order

- **Found by** a tester of the core. It broke PR27 and PR18.
- **Showed:** a lease holder was cut off with 200 records that were never committed. After two more cuts and a restart, a flagged read there undid a save that both sites had confirmed.
- **Cause:** a checkpoint was named and sorted by its last record. But records that are cut are numbered again, so a later checkpoint could sort first, or be taken for one that existed.
- **Fix:** the name starts with a rising number, and has the record's epoch. The ends that clients and the neighbour go by leave out records that have been replaced.
- **Cost:** a new [form of name](../../docs/formats.md). Checkpoints that release 0.1.0 left still open, and among themselves keep that release's order until the site has caught up.
- **Test:** `TestX1322...` in `meta/metadb`.
