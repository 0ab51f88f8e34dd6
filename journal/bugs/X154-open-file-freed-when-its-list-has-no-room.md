# X154: an open file is freed when its list has no room

- **Found by** a tester of the first fixes.
- **Showed:** once a centre's mounts had used up its room for open files (G14), a file that another of them opened was freed about ten minutes after its removal, though still open.
- **Cause:** a list with no room was ignored, but the opens in it had succeeded.
- **Fix:** such a list restarts the grace period of each orphan that it names, which takes no memory (`Manager.Spare`).
- **Test:** `TestX154ARemovedFileIsKeptThoughItsListHasNoRoom`.
- **Cost:** none. Of a list that is refused for the rate of holds, up to 4,096 such orphans are checked and spared (X155).
