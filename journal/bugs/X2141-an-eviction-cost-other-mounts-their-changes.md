# X2141. An eviction could cost a centre's other mounts their changes

- **Cause:** for ten minutes after `twinfs evict`, no mount with that credential was believed when it said, on a new stream, that it still had answered work. A centre's mounts share one credential.
  Evicting one person's mount also ended the recalls of the projects from that person's other mounts, and anyone's new stream could inherit that end.
- **Fix:** both rules are deleted. An eviction ends the recalls of one client, and its account's other recalls of the same directories, which can only be that client's.
- **What the ban bought:** little. A modified client could always ask for new directories on a new stream. Revoking its credential stops it, as before.
- **Test:** `TestX2141...` in `internal/meta/leases`.
