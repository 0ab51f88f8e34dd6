# F13. An append under a lock reported a false offset after another mount had truncated

**Found by** the review of 0f0cbb5.

**Showed.** The record ended at 16, and `lseek(SEEK_CUR)` said 1006.
**Cause.** The kernel takes an appender's offset from its own size. No message lowers that, and the reply to a lock has no attributes.
**Fix.** If the file is open for appending and has shrunk, a lock, `fsync` or `fstat` has the size lowered as in [L7](L7-the-kernels-size-and-pages.md), by a child's `stat`.
**Test.** `TestF13AnAppendUnderALockKnowsItsOffset`, in `test/posix`.
**Cost.** Such a call starts a process.
