# F15. Callers who waited for a page each cost the mount a thread

**Found by** the review of 0f0cbb5.

**Showed.** 1,000 opens beside one slow read gave the mount 1,006 threads. Go ends a process at 10,000.
**Cause.** Each caller sent a drop of its own, which waits in the kernel for the locked page.
**Fix.** A node has one correction at a time (`mount/cache.go`), and those who waited for it seldom need another. At most 256 wait in the kernel over all files. Recalls are not among those, since the reads may be waiting for them.
**Test.** `TestF15AMountsThreadsDoNotGrowWithItsCallers`, in `test/posix`.
**Cost.** With slow reads of 256 files' pages under way, opens of other files that have pages may wait too.
