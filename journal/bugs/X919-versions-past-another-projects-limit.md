# X919. Overwrites of a file in two projects passed the limit of the one that keeps its versions

- **Found by** a tester of [X901](X901-a-second-name-stopped-versions.md)'s fix, which caused it.
- **Showed:** 19 MiB of versions in a project with a limit of 1 MiB.
- **Cause:** no limit refuses the truncation that makes a version, and the save that follows was judged only in the other project.
- **Fix:** a write must fit the keeper too.
- **Cost:** none.
- **Test:** `TestX919...` in `meta/namespace`.
