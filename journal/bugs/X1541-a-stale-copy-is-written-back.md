# X1541. A stale copy that was edited and written back destroyed the other site's edit

- **Showed:** a file is changed at one site during a cut. Someone reads the old one at the other site, edits it, and copies it back after the heal. The confirmed edit was gone, even in a project with a trash.
- **Cause:** the write is like any other, and only a project with versions kept what it replaced.
- **Fix:** [the safety net](../140-the-safety-net.md) keeps contents that were saved during a cut when they are first replaced. In a project with versions, that save is no longer sampled away.
- **Tests:** `TestX1541...` in `test`, and `TestTheSafetyNetKeepsWhatAStaleCopyIsWrittenOver` in `internal/meta/namespace`.
