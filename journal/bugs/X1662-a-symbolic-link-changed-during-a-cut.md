# X1662. The safety net misses what a symbolic link came to lead to (open)

- **Found by** reading, in [an attack on the safety net](../174-attacking-the-safety-net.md).
- **Shows:** `run2` is made before a cut, and `latest` is pointed from `run1` to `run2` during it. A program at the cut-off site copies `latest/f`, flagged, and removes that path after the heal. `run2/f` is gone for good.
- **Cause:** the net looks for a change in the file and in the directories above it. The client follows links, so the primary never sees that one was on the way.
- **Not taken:** marking a new link's target. The primary cannot resolve an absolute one, which depends on the mount point, and a link that is made in the seconds before the absence is noted would be missed.
- **What would end it:** keeping every removal and overwrite during an absence and the day after. That needs less code than the present rule. But one server's restart would then put a day's deletions in the nets, and those would push out what matters.
- **Test:** `TestX1662...` in `internal/meta/namespace`.
