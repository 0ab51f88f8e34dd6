# X972. Two unseen programs on one mount both got a directory's lock

- **Found by** a tester of [X563](X563-a-second-node-for-an-unseen-caller.md)'s fix.
- **Showed:** as X563, with either node as a working directory.
- **Cause:** only the first open of the second node was refused, and none of the usual one.
- **Fix:** while either is open, an open of the other is refused.
- **Cost:** a program whose working directory is the other gets `ESTALE` for an open of `.` meanwhile.
- **Test:** `TestX972...` in `test`.
