# X3620. A restore fills a file that was opened before an upgrade ended

- **Found by:** a review of what [366](../366-what-a-restore-may-reveal.md) left.
- **Shows:** `snapshot restore` can show old, private contents to someone who has had the file open since before the upgrade from 0.3.0 was finished.
- **Cause:** Exposures are counted only once protocol 6 is retired.
- **Fix:** the grid notes the first snapshot that it takes with exposures counted. From an older one, a file that has changed is copied if it was hidden from any member, has been renamed, or lies open below a top whose attributes have changed.
  To copy every file would have kept a project's owner from restoring what members had appended to.
- **Test:** `TestX3620...`.
- **Cost:** from such a snapshot, a member's private file that has been overwritten can be restored only by that member or root.
