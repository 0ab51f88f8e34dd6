# 176. Reads bypass the page cache again

*2027-01-08.* This undoes the choice of [154](154-the-page-cache-returns.md).

**Problem.** One mount had three readers and a writer of a file, and another emptied it and appended. Within 8 s there were zeros that nobody had written ([X1681](bugs/X1681-zeros-beside-a-truncation.md))
and a deadlock ([X1680](bugs/X1680-a-cached-write-hung-for-ever.md)). On ext4 the same calls gave no zero in 30 million reads. The page cache also cut one write into two saves (X1740).
154 had assumed that [L7's two rules](bugs/L7-the-kernels-size-and-pages.md) made the page cache right. Their stress test has no writer that races with a truncation on the readers' mount.

**Tried,** each on top of the last, with runs of 12 s on four busy cores. The causes are reasoned from the kernel's source and the offsets of the zeros.

| cause | cure | outcome |
|---|---|---|
| The kernel takes a write's end some time after the reply. A read that measures the size in between forgets that end. | The write drops filled-out pages last, and a short read waits until the writer has run. | None in a Python load. Zeros in 4 of 4 runs of the Go test. |
| A read looks at the size only after it has its pages, so it can copy from a page that has been dropped. | Before a larger size, wait until each thread that has asked for the size has run. | Zeros in 4 of 6. |
| Such a read can also sleep on a later, locked page. | Wait 100 ms for those too, and show a cached write's bytes in pages that are read meanwhile. | Zeros in 5 of 8, and one call that hung for 15 s. |
| A write that lengthens the file has the kernel ignore sizes, and then waits for a page whose read needs a smaller one. | Fail the read after a second. | `EIO` and pauses of 1 to 3 s, in place of 30 s. |

The sleeping read may be waiting for a page that the mount cannot release until the size has changed, so waiting cannot be made sound. None of these cures is kept, but [a patch](patches/176-cures-for-false-zeros.patch) on b05fe3bb has them.
Not tried: storing the new bytes in the old page before dropping it, and answering a short read with an error that the kernel retries.

**Chosen.** The rule of release 0.2.0: from Linux 6.6, `read` and `write` are direct. `O_RDWR|O_DIRECT` keeps today's treatment, so its AIO still sees appends.

**Costs.** Reads are as slow as in 0.2.0; 154 has the numbers. [X30](bugs/X30-pins-that-the-mount-cannot-see.md) is open again on one machine. AIO without `O_DIRECT` ends where `sendfile` does ([X526](bugs/X526-sendfile-misses-appends.md)).
What must use the page cache keeps the faults: X1682 and X1683.
