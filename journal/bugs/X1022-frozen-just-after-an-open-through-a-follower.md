# X1022. A client that had lost the primary, and froze just after an open, lost the file at a full site

- **Found by** a developer, as a part of [X402](X402-opened-after-losing-the-primary.md).
- **Showed:** a centre's mount was cut off from the primary's site, opened a new file through the other, and was paused. The file was deleted while the sites were short of room, and the read gave `ESTALE`.
- **Cause:** followers passed its open files on ([X861](X861-reports-through-a-follower.md)), but only every 2 s.
- **Fix:** such a client's open returns once a follower has passed the list on. It waits a second at most, and not again until a list has got through. It never fails for that.
- **Cost:** while a client has lost the primary, an open of a file that is on the stores takes a round trip to the follower and one more to the primary: 40 ms in place of 20, with round trips of 9 ms.
- **Not covered:** a client with over 256 files open, whose lists at every open would use up its account's rate of holds. That stays in X402.
- **Test:** `TestX1022...` in `metaclient`. The case above was run by hand on a whole grid: it failed without the fix, and passed with it.
