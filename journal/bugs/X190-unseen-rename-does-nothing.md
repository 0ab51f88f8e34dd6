# X190: a rename that the mount cannot see can succeed, and do nothing (open)

- **Found by** a tester of the first fixes.
- **Shows:** at a cut-off site `rename` returns 0 and moves nothing, if its names led to one file before the cut and no longer do. The caller uses io_uring,
  is outside the mount's process namespace, or cannot be traced. (32-bit programs on x86-64 are [fixed](X342-a-32-bit-rename-does-nothing.md).)
- **Cause:** as in [R3](R3-rename-does-nothing.md), the kernel ends such a rename by itself. That fix needs to see the caller's system call.
- **Why it is open:** the mount gets only look-ups, the same as two `open(O_PATH)` calls send, and nothing after them. It could refuse them all, but a cut-off site must serve reads.
- **Tried:** giving each such flagged look-up a new node, so that the kernel sees two files, and asks. The rename is then refused, as it should be. But `fuse_dentry_revalidate` drops a name whose node has changed,
  so at a cut-off site one `cat` made `getcwd` fail with `ENOENT` for a program in that directory. That is a commoner wrong answer than the bug, so it was undone.
- **Not built:** doing so only when a look-up repeats the last, since `realpath` sends just that for each directory. Or only while the directory is locked, which `NOTIFY_INVAL_ENTRY` would show by waiting:
  any change that is waiting for the cut to heal holds the same lock.
- **Narrowed** by [X521](X521-two-renames-both-win.md), which tells two names of one file apart for any caller. Left are two paths to one name, and callers outside the mount's process namespace
  whose look-ups interleave, since they all have the number zero.
- **Test:** `TestX190ARenameThatTheMountCannotSeeDoesNotSucceedOnFlaggedLookUps`, marked as a known bug.
