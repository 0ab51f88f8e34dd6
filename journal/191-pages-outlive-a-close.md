# 191. Pages outlive a close, but `read` still bypasses them

**Problem.** Reading a file again, 4 KiB at a time, took 33 times as long as on a local disk. Each `read` is a request. And where the page cache was used, each first open dropped it.

**Two changes were built.**

1. *Kept pages.* A reader's release notes which saved contents the pages are of: epoch, generation and ctime. An open of the same contents keeps them. The era is no use here, as not all attributes have one.
2. *Cached readers.* `O_RDONLY` uses the page cache on every kernel, for a file of 128 KiB or more that nobody on this mount has open for writing.

**Measured** with 512 MiB at a centre, on four cores of an overloaded machine, three times in turn.

| | again by 4 KiB, MB/s | times a local disk | first read, MB/s | write, MB/s |
|---|--:|--:|--:|--:|
| 1 alone, so reads are direct | 83, 65, 94 | 37, 52, 29 | 456, 564, 371 | 281, 287, 282 |
| 2 alone | 419, 401, 616 | 7.5, 7.1, 6.6 | 490, 375, 407 | 276, 210, 213 |
| both | 1,661, 2,094, 1,826 | 1.7, 1.4, 1.5 | 447, 399, 448 | 190, 229, 229 |

The second change is not on the writer's path, and its lower rates of writing are not explained.

**Chosen:** only the first. It gains the step between the last two rows for those who use the page cache anyway: kernels before 6.6, and untraced readers. It takes no lease, so a writer elsewhere sends nothing more.

**Rejected:** the second, which is in [a patch](patches/191-cached-readers.patch). A direct descriptor's `sendfile` bypasses the page cache too (read in 6.12's source).
A cached one's does not, so every user would get [X1801](bugs/X1801-a-reader-that-asks-nothing.md), and [190](190-no-size-grows-over-padding.md)'s `EINTR`.

**What could make it sound.** None of these was built.

| rule | verdict |
|---|---|
| Never cache a partial last page | A cached descriptor has no other way to read that page. |
| Cache only files that have settled | It makes the race rarer. A quiet log can grow again. |
| The size stays until the cached descriptors are closed, and new opens get another node | No zeros, but `tail -f` would never see another line. |
| After dropping the padded page, wait for every runnable thread of the machine, and not only those that have asked | It covers any reader, and costs only when a file grows under a cached descriptor. With the second rule that is rare. But it is a new use of `/proc`, and blind outside the mount's PID namespace. |
| Pass reads through to a local copy (`FUSE_PASSTHROUGH`, Linux 6.9) | An append to that copy has a local disk's order: bytes first, then size. It needs root, and the whole file on a local disk. |
