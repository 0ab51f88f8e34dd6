# X1683. Before Linux 6.6, one write was saved in parts

- **Showed:** [X1740](X1740-one-write-was-saved-in-two-parts.md), where writes must use the page cache. The kernel ends a request after a partial page that it lacks. One `pwrite` with `O_SYNC` made two generations.
- **Cause:** the mount saved after each request of such a write. Only a direct write needs that: `fuse_cache_write_iter` ends with an `fsync` of its own.
- **Fix:** leave it to that `fsync`. It needs no `/proc`, and saves a commit.
- **Tests:** `TestX1683...` in `test/posix`. One counts generations. The other pins what is left.

## What is left is no fault of ours

Something else can have the file saved between two parts: another machine's write, another program's `close`, or the background save. A fault can then leave the first part alone.

1. **The kernel never tells the mount.** The two requests of a cut write are, field for field, those of two writes by one thread. Neither says that it is the last, and the second is sent only once the first is answered.
2. **So the first cannot be held back.** If it was a whole write, it has returned, and a later `fsync` or another machine's later write must find it done.
3. **A local disk does the same.** It writes pages back one by one, even while a `write` is running, and a crash leaves any subset of those that were not synced. Here it is always a first part, and that never follows a `close` or `fsync` that succeeded.
4. **No promise is broken.** All five speak of a successful `close` or `fsync`, which comes after the last part. If a later part is refused, `write` returns the short count.

Another machine's write to the same bytes can also land between the parts, where a local disk would order the two calls. A fence could find the call's end, but the first request does not say how far the call reaches.
Two machines that each kept one part's lease while asking for the next could deadlock. Every kernel cuts a write of over 1 MiB likewise. `docs/limits.md` says both.

**Rejected,** by reasoning:

- *Take the whole write from the caller's memory,* as for appends. It fails for callers that cannot be traced. And the file would be ahead of the kernel's pages: an earlier store through a mapping, written back between the parts, would undo the write.
- *Fence each request that ends at a page's end,* as for untraced appends. That takes a lease on the whole file and a fork for each hand-over, and MPI ranks write just such blocks side by side.

**Attacked** by another developer, by reasoning only: with `RWF_DSYNC`, AIO, a refused later part, and another's `close` or unlock between the parts. The proof stood.
