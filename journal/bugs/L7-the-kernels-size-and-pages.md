# L7, F5, F14. The kernel's size and pages gave wrong answers

**Found by** the review of 0f0cbb5.

**Showed.** Zeros beyond the end of a file that had shrunk (L7), zeros in place of appended bytes (F5), and an empty `sendfile` after another site's close (F14).

**Cause.** The mount counted on its replies. In Linux's `fs/fuse` (read at 6.12, and `notify.c` of a later version; tried on 7.3):
- `fuse_change_attributes` and `fuse_read_update_size` ignore a size if anything has touched the inode since the request, the mount's own messages included. Nobody is told.
- A short read's pages are filled out with zeros, and count as read, whether or not the size was taken. A larger size is set before any page is dropped.
- No message lowers the size. `sendfile` and `splice` go by the size and pages even for a file that is open for direct I/O.

**Fix.** `read` no longer uses the page cache from Linux 6.6, with or without `--page-cache`. For what must use it, `mount/cache.go` keeps bounds on the kernel's size, and two rules.
1. An open, lock, `fsync` or `stat` returns only when older pages are dropped, older replies voided, and the size raised, in that order.
2. The kernel never has a filled-out page and a size that reaches into its zeros. Such a page is dropped before a larger size is shown. A short read waits until the size is known
   to be no larger: `mount/shrink.go` finds the file among the caller's in `/proc`, has a child process `stat` it, and reads the result with `AT_STATX_DONT_SYNC`.

If the caller cannot be seen, the short read has to set the size by itself, as it does unless it is voided just then. A truncation can still put zeros in the rest of a page that is waiting in a pipe, as on a local disk.

**Failed.** Direct I/O and the first rule alone: `sendfile` gave zeros within 2,000 opens. Leaving `lseek(SEEK_END)` to its own reply: one old size in 400,000 opens, so it has the size lowered too.

**Tests.** `TestL7...`, `TestF5...` and `TestF14...`. `TestL7OpensBesideBusyReadersSeeTheLastClose` reads in five ways beside busy readers and two mounts' writers.

**Cost.** Each read is a trip to the mount again: [70 times slower](../170-benchmarks-up-to-0.2.0.md#what-the-fixes-cost) for reads of 4 KiB of a large file that was cached, and 7 times for reads of 1 MiB.
`--page-cache` does nothing. Paging in the end of a file that has shrunk may start a process. Tests reach the path of older kernels by the hidden `--old-kernel`.
