# X1044. A failed unseen write can undo another machine's truncation, beside a `removexattr` (open)

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix, which widened it.
- **Shows:** unseen programs loop on AIO writes that fail with `EFAULT`, `fstat`, and removals of `security.capability`. After another machine's truncation the file is longer again,
  in 19 to 25 of 700 to 1,050 changes (0 to 2 before that fix). No bytes were cut off. Without the removals: none in over 7,000.
- **Cause,** by reading: any removal is taken to announce a truncation, and narrows the likely sizes to the floor. The kernel may keep a larger one, and its truncation to that then passes for a lengthening.
- **Why it is open:** no fix was built, for lack of time. Without the narrowing, real lengthenings would give `EIO`.
- **Left to try:** narrow only for a removal that follows the mount's own false answer, and only until the next request. A program's question gets that answer too, but goes on to ask for the value.
- **Test:** `TestX1044...`, marked as a known bug.
