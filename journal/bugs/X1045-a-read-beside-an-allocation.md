# X1045. With an old kernel, a read beside `fallocate` holds up a file for 30 s

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix. It is older than that.
- **Shows:** with `--old-kernel` and no fault, threads loop on `pread`, `fstat` and `fallocate` while another machine appends and truncates. All of them wait for 30 s, or twice that, and then succeed.
  Failed unseen AIO writes in place of `fallocate` do the same.
- **Cause:** `readPages` holds a page, and waits in `shrink` for the kernel to take a smaller size, which it seems to ignore during an allocation. `Fallocate` waits for that page, as does the lease's recall.
- **Why it stayed open:** no fix was built. `shrink` could give up at once during a resize, but the read would then fill out its page with zeros that the kernel's size may reach into.
  That risk is now taken only after 30 s, and would be taken beside any resize: a wait would be traded for a wrong answer.
- **Left to try:** fail the read, as for `errRootIsBusy`, if the kernel surely asks again; or give up only while an allocation waits for pages.

**How it ended.** With [the page cache](../154-the-page-cache-returns.md) this would have been the default. There were three causes.

| cause | worst read in 15 s of the test | now |
|---|--:|---|
| `Fallocate` dropped the pages, and so waited for the read's | 30 s | fixed: it drops them only if it zeroes |
| A loop of allocations leaves the kernel no moment in which to take the size | 13 s | refused: after a read has waited 1 s, allocations that may lengthen give `EINTR` before they begin |
| `FALLOC_FL_ZERO_RANGE` waits for the page, in the mount and again in the kernel | 30 s | refused: the read gives way after 1 s, with `EIO` unless it was only read ahead |

A read that has waited 30 s for any other reason now fails too. It used to risk zeros.

**A wrong guess.** The read first gave way only to a zeroing that had not been answered for 20 ms. It still hung: the kernel's own wait begins after the answer, and has no end that the mount can see.

**Tests.** `TestX1045...` now has five kinds of read and allocation, and also checks their errors.
