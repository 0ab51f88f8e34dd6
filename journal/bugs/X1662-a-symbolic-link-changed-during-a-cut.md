# X1662. The safety net missed what a symbolic link came to lead to

- **Found by** reading, in [an attack on the safety net](../174-attacking-the-safety-net.md).
- **Showed:** `run2` is made before a cut, and `latest` is pointed from `run1` to `run2` during it. A program at the cut-off site copies `latest/f`, flagged, and removes that path after the heal. `run2/f` was gone for good.
- **Cause:** the net looked for a change in the file and in the directories above it. The client follows links, so the primary never sees that one was on the way.
- **Fix:** any file may have been missed in an absence in which a link got a name or a directory moved ([183](../183-rerouted-absences.md)).
- **Left:** [X1762](X1762-a-restart-forgets-a-changed-link.md).
- **Tests:** `TestX1662...` in `internal/meta/namespace` and in `test`.
