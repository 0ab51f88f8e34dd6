# X190: a rename that the mount cannot see can succeed, and do nothing (refused, and in a cut not the mount's to cure)

- **Found by** a tester of the first fixes.
- **Shows:** at a cut-off site `rename` returns 0 and moves nothing, if its names led to one file before the cut and no longer do. The caller uses io_uring,
  is outside the mount's process namespace, or cannot be traced. (32-bit programs on x86-64 are [fixed](X342-a-32-bit-rename-does-nothing.md).)
- **Cause:** as in [R3](R3-rename-does-nothing.md), the kernel ends such a rename by itself. That fix needs to see the caller's system call.
- **Why it stayed open:** the mount gets only look-ups, the same as two `open(O_PATH)` calls send, and nothing after them. It could refuse them all, but a cut-off site must serve reads.
- **Tried:** giving each such flagged look-up a new node, so that the kernel sees two files, and asks. The rename is then refused, as it should be. But `fuse_dentry_revalidate` drops a name whose node has changed,
  so at a cut-off site one `cat` made `getcwd` fail with `ENOENT` for a program in that directory. That is a commoner wrong answer than the bug, so it was undone.
- **Tried, for fewer look-ups,** on mounts in process namespaces of their own. Each refused the marked test's rename, and each gave a wrong answer to programs that rename nothing, so none was kept.

  | a new node only | what went wrong |
  |---|---|
  | if the look-up repeats the last | after one `stat` of a file that was open, `/proc` showed it as deleted. The prototype also failed an open with `ESTALE` |
  | the same, and not for directories | the same, and a directory's rename still did nothing |
  | if `NOTIFY_INVAL_ENTRY` waits 200 ms for the directory's lock | beside a loop of refused `rmdir`s, 557 of 580 `getcwd`s failed, and reads fell from 751 to 52 |
  | if such a message, sent at the name's last look-up, is still waiting | right once the cut had settled. But beside a loop of `mkdir`s as it began, 901 of 1,568 `getcwd`s failed, against none |
  | the same, unless a change is waiting in the mount | 911 of 1,558 |

  The lock shows only that someone holds it, and only the clock can say that they will not let go. Any call that is slow while it has the lock passes for a rename, and in a cut many are.
  A mount that was killed while that message waited did end, 3 times of 3.
- **Nothing that is known could cure it.** The only answers that stop such a rename are an error or another node, and they must be given before anything shows that it is one.
  Waiting for current answers would stop the reads that a cut-off site has promised.
- **Narrowed** by [X521](X521-two-renames-both-win.md), which tells two names of one file apart for any caller. Left are two paths to one name, and callers outside the mount's process namespace
  whose look-ups interleave, since they all have the number zero.

**How it ended.** The race needs callers that share the number zero, and [those are now refused](../155-callers-that-cannot-be-seen.md).

In a cut: (1) the mount gets two look-ups, which are byte for byte those of two reads; (2) promise 5 requires their answers; (3) another node for the second breaks `getcwd`, as the table shows;
(4) `vfs_rename` returns 0 for one inode before it calls the file system. Nothing is written, so promise 3 holds, and the outcome is that of the same rename just before the cut.

**Tests.** `TestX190...`: one for the refusal, and one that pins the rename in a cut.

**Attacked,** by reading only: no flaw was found in the proof.

**Since [399](../399-tests-that-asked-for-too-little.md):** it is a known issue again. A marked test asserts the right answer, and no test demands the wrong one.
