# X52. A truncation was refused for a former owner's or project's quota

- **Found by** a developer, while working on related bugs.
- **Showed:** `EDQUOT` from shrinking a file that had been given away or moved.
- **Cause:** the bytes that are cut off are charged to the newest version, which stays with its owner and project.
- **Fix:** a save that only shortens a file passes every limit. What it adds is bounded by that version's size.
- **Test:** `TestX52ATruncationIsNotRefusedForAFormerProjectsQuota`.
- **Cost:** none. Beside it, a rollback no longer says that a file made outside any project is old, but that its age is unknown. See X109.
