# X3615. The net misses a removal that comes before an old disk

- **Found by:** a review of what [KJ2](KJ2-the-net-missed-what-an-old-disk-hid.md) left.
- **Shows:** If a cut-off server starts on an old disk and hides a file, the safety net does not keep that file when it is removed before the server is back.
- **Cause:** The primary learns that a disk is old only when it meets its journal.
- **Fix:** while any server is away, every file is taken to have been missed. By the end of the absence the primary has seen each journal.
- **Cost:** what is deleted in an outage keeps its room for seven days, or until that is needed.
- **Test:** `TestX3615...`.
