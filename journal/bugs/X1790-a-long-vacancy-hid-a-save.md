# X1790. A long vacancy hid a save from the safety net

- **Found by** reading, while fixing [X1762](X1762-a-restart-forgets-a-changed-link.md). It was not shown on a whole grid.
- **Cause:** an absence was taken to begin 30 s before it was noted. A save that is in flight as a cut begins keeps its date, but commits only when the grid has a primary again, which may be minutes later.
- **Fix:** an absence begins 30 s before the new primary last had a lease in a whole grid. If it has had none since it started, any file may have been missed.
- **Test:** `TestX1790...` in `internal/meta/namespace`.
