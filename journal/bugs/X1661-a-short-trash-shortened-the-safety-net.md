# X1661. A project's short trash shortened the safety net

- **Found by** [an attack on the safety net](../174-attacking-the-safety-net.md).
- **Showed:** in a project with a trash of an hour, what a stale read or WebDAV had destroyed was gone after an hour. Without the trash it would have been kept for seven days.
  A version in the net also ended with its file, when that left such a trash.
- **Not taken:** putting such files straight in the net. A net can be evicted and a project's trash cannot, so the project's own promise would have been weaker.
- **Fix:** what the net would have taken is marked. When it is due in the project, it passes to the net for the rest of the seven days, and stops being charged.
- **Cost:** one key for each such removal or version, and one more read for any removal into a trash.
- **Test:** `TestX1661...` in `internal/meta/namespace`.
