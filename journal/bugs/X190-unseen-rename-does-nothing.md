# X190: a rename that the mount cannot see can succeed, and do nothing (open)

- **Shows:** at a cut-off site `rename` returns 0 and moves nothing, if its names led to one file before the cut and no longer do. The caller uses io_uring, is a 32-bit program,
  or is outside the mount's process namespace.
- **Cause:** as in [R3](R3-rename-does-nothing.md), the kernel ends such a rename by itself. That fix needs to see the caller's system call.
- **Why it is open:** the mount gets only look-ups, the same as two `open(O_PATH)` calls send, and nothing after them. It could refuse them all, but a cut-off site must serve reads.
  Or it could give each a new node, so that the kernel sees two files. But the kernel would then drop the name, with any mount beneath it, and keep two sets of pages for one file. Neither was built.
- **Test:** `TestX190ARenameThatTheMountCannotSeeDoesNotSucceedOnFlaggedLookUps`, marked as a known bug.
