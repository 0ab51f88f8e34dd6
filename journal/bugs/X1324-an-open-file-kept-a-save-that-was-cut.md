# X1324. After a cut had healed, an open file kept a save that was never committed

- **Found by** a tester of the core. It broke PR9, PR43 and PR45.
- **Showed:** a mount at a cut-off site read a file with a save that was later cut. If the file stayed open, `stat` went on giving that size, unflagged. If the other site had saved meanwhile,
  reads gave the lost bytes and zeros, and a program could write those back over the confirmed ones.
- **Cause:** a generation that a stale server shows may be cut, and its number used again. Only an open allowed for that. Attributes, reads and the client's own saves went by the number.
- **Fix:** once any server is current, such a file is asked for again before it is read or shown, as after a promotion (`hasUncheckedBase`). A save on top of it voids the kernel's pages.
- **Cost:** one request for each such file, and its cached pages. A program that was reading an older generation on a mount moves to the newest at the heal, in mid-file. Reads of one that no server had any more failed, until [X1490](X1490-a-flagged-reader-failed-once-its-file-was-gone.md).
- **Test:** `TestX1324...` in `files`.
