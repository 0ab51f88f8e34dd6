# X1381. A file under `.history` could keep the size of a save that was cut

- **Found by** a developer, reading for the kin of X1324. It broke PR9. It was shown on the table of nodes alone, and not on real processes.
- **Cause:** a mount's nodes of the past were told apart by generation. One that a flagged look-up had made was given out again, unflagged, for the save that got its number.
- **Fix:** a regular file's size is part of the key, and an open checks it. The bytes always came from the open. With equal sizes the node keeps its first times, as it does after a `touch`.
- **Cost:** none.
- **Test:** `TestX1381...` in `mount`.
