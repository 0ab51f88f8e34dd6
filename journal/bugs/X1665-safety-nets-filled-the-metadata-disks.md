# X1665. Safety nets could keep the metadata's disks full for a week

- **Found by** reading, in [an attack on the safety net](../174-attacking-the-safety-net.md).
- **Showed:** nets gave way only for bytes, and for a quota on files if the owner had one. Every scratch file of a long outage stayed, and once the metadata's disks were full, new files got `ENOSPC` for seven days.
- **Fix:** while they are full, all nets together may have a twentieth as many items as users are charged for, or 10,000 if that is more. Without that floor, a disk that another program fills for a minute would empty them for nothing.
- **Left:** new files are refused until the database has compacted what was evicted.
- **Test:** `TestX1665...` in `internal/meta/sessions`.
