# X3615. The net misses a removal that comes before an old disk

- **Found by:** a review of what [KJ2](KJ2-the-net-missed-what-an-old-disk-hid.md) left.
- **Shows:** If a cut-off server starts on an old disk and hides a file, the safety net does not keep that file when it is removed before the server is back.
- **Cause:** The primary learns that a disk is old only when it meets its journal.
- **Open.** No fix has been tried. One that might do: take every file to have been missed while any server is away, which costs room.
- **Test:** `TestX3615...`, which is expected to fail.
