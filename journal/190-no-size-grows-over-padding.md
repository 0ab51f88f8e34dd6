# 190. No size grows over padding

**Problem.** While another machine truncated a file and this one wrote to it, reads of the page cache gave zeros that the file never had, or hung ([X1682](bugs/X1681-zeros-beside-a-truncation.md)).
[176](176-reads-bypass-the-page-cache-again.md) tried four cures, and concluded that waiting could not be made sound.

**What 176 missed.** It knew one source of zeros, the short read. The causes below are reasoned from the kernel's source.

| the kernel | the rule |
|---|---|
| pads a short read with zeros | That is noted as a *padding*. No size may reach into one until the pages from there on are dropped, and each thread that was reading has run. |
| zeroes the rest of the last page, in place, whenever a reply changes its size. The caller's thread does so, and may be late | That is a padding too. Its thread must have run, or have slept through a whole drop, which takes every page's lock. |
| zeroes from its own size on, when a cached write or an allocation begins beyond that | Likewise a padding. |
| raises its size to a write's end some time after the reply, whatever the mount sends | The size counts as that large until the writer has run, so no short read is answered meanwhile. |

A short read is no longer answered "at a risk" when the kernel's size cannot be lowered. It fails.

**Waiting without deadlock.** A write holds pages while it asks, and raising the size waits for the last page. Such a message is sent from a thread of its own, and left to finish once that thread is seen to be blocked.

**The refusal.** One cycle is the kernel's:

1. A read has the last page locked, and cannot be answered until the kernel takes the smaller size.
2. A write that lengthens the file has the kernel ignore all sizes, and then waits for that page.

Only the read's failure frees the page. It gives `EINTR`, since nothing has happened and most programs read again by themselves. A mapping gets `SIGBUS`, as it may beside any truncation.
[X1800](bugs/X1800-a-stat-zeroed-a-write.md) changed how the size is lowered beside a cached write, after the figures below were taken.

**Measured,** on four shared cores. Four readers and a writer used one mount, while another emptied the file and appended. There were six runs of 10 s: `read` with `--old-kernel`, and `sendfile`, beside appends and beside cached writes.
Of 1.6 million reads none had a zero, hung or gave `EIO`. In each run 34 to 106 gave `EINTR`, and up to 19 calls took over a second.

**Limits.**
- That a thread has run is read from its state in `/proc`, as for [X201](bugs/X201-a-slow-caller-brought-back-an-old-size.md). For callers that `--allow-unseen` admits there is only a short pause.
- `--old-kernel` is Linux 7.3 made to use the page cache. No older kernel was run.
- `read` and `write` still bypass the page cache from Linux 6.6.
