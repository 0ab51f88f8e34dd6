# X1432. `fstat` gives a size inside a line while two machines keep appending

- **Found by** a tester of the fix of X1363, as what that leaves.
- **Shows:** with no fault. Two mounts each append a line every 10 ms and sync every 40 lines. A reader on either calls `fstat` and reads the last byte: it was no newline in 24 of 239 tries (100 of 448 before X1363's fix). The file itself is right.
- **Cause,** by reading, not proved: `GetAttr` in `mount/attr.go` places the appends, makes a round trip, and then shows a size that counts those made meanwhile, which can still move.
- **Tried:** the tester placed the appends after the round trip instead. That left 11 of 579, and X1363's test failed, so it was dropped.
- **Fix:** a stat saves the appends, and answers as of that save ([152](../152-appends-are-shown-once-saved.md)).
- **Cost:** a commit for each such stat, while several machines append.
- **Test:** `TestX1432...` in `test`.
