# X201. A slow chmod or link brought back an old size

**Found by** a tester of the first fixes.

**Showed.** Beside a `chmod` or `link` whose thread was short of processor time, `sendfile` after an open sent 200 bytes of a file that had been closed with 300.
**Cause.** [L7](L7-the-kernels-size-and-pages.md) voids replies that are on their way. But the kernel takes the size of these, and of a truncating open, without that check, when the caller next runs.
The mount also counted on that size before the kernel had it.
**Fix.** Whoever needs another size there first waits until the reply has been sent, and its caller has slept again or run for three ticks (`mount/imposed.go`).
It waits 20 ms for a caller that it cannot see, and at most 30 s for one that never runs.
**Test.** `TestX201ASlowCallerDoesNotBringBackAnOldSize`, in `test/posix`.
**Cost.** If a file's size changes just after such a call, the next open or `stat` reads a file in `/proc`, and waits about 30 ms if that caller is computing.
