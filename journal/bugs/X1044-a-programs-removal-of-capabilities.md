# X1044. A failed unseen write could undo another machine's truncation, beside a `removexattr`

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix, which widened it.
- **Showed:** unseen programs loop on AIO writes that fail with `EFAULT`, `fstat`, and removals of `security.capability`. After another machine's truncation the file was longer again. No bytes were cut off.
- **Cause:** any removal was taken to warn of a truncation, and narrowed the likely sizes to the floor. The kernel may keep a larger one, and its truncation to that then passed for a lengthening.
- **Fix:** a removal narrows them only if it follows a false answer that has not come back, and only for one change of attributes (`mount/warning.go`).
  A program's question comes back for a value of the length that it was given, so the length says which answers it was among.
- **Tests:** `TestX1044...` in `mount` and on a grid. With loops that ask for the capabilities as well, 45 of 2,033 truncations were undone before, and none of 2,138 after.
  Of 316 real lengthenings beside such loops, none was refused.
- **Cost:** none is known.
- **Left:** [X1282](X1282-a-question-that-never-comes-back.md).
