# 230. Threads that fsync one file

*2027-01-08.*

**Problem.** At a centre, sixteen threads that each write to one file and `fsync` it get about 50 rounds a second, hardly more than one thread. `files/saver.go` lets callers share a save, so why do they not?

**The kernel's source.** `fuse_fsync` in `fs/fuse/file.c` takes the inode's lock exclusively, and keeps it until the mount has answered. So a mount never sees two `fsync`s of one file at once, nor a `write` during one.
An `fsync` that is waiting for the lock has sent nothing. When it does arrive, it does not say when it was called, so it must save every write that has been answered by then.
Threads therefore share a commit only if the lock happens to let several writes, and then several `fsync`s, through in a row.

**A trace.** Sixteen threads in C each wrote their own 4 KiB of a file, and called `fsync`, for 3 s at 9 ms on a busy machine. That gave 51 a second. Times are in ms.

| thread | `pwrite` called | returned | `fsync` returned |
|--:|--:|--:|--:|
| 6 | 1113.8 | 1397.3 | 1419.7 |
| 10 | 1179.1 | 1420.3 | 1442.9 |
| 11 | 1200.8 | 1443.1 | 1466.1 |
| 12 | 1221.9 | 1466.3 | 1487.9 |

Each write waits a quarter of a second, and ends just after another thread's `fsync`. A thread that has written takes the lock again before the next waiter has woken.
In two samples of the kernel's stacks, twelve threads were waiting in `fuse_file_write_iter` and three in `fuse_fsync`, and one had a request at the mount. The stacks were read one by one, so a third sample caught five in turn.

| way | outcome |
|---|---|
| Answer an `fsync` early. | It breaks the first promise. |
| A kernel node for each descriptor. | Threads share descriptors. |
| `FOPEN_PARALLEL_DIRECT_WRITES`, under which writes that do not extend the file share the lock. | 75 a second, in one run. Writes then came in bunches of about five. |

**The last was not kept, nor ruled out.** In that run an `fsync` with nothing to save still took a round trip, to learn of others' saves. Without that trip it would gain more; by the size of the bunches, perhaps 250 a second.
It does nothing for a log. And `pagecache/undo.go` rests on a write having the inode's lock, so its races would have to be thought through again.

**With [quicker commits](231-commits-from-a-centre.md) and watches,** two runs gave 47 and 56 a second, and 73 and 76 with [that flag](patches/230-parallel-direct-writes.patch).
