# X526: `sendfile` at the end of a file misses another mount's appends (not the mount's to cure)

- **Found by** a tester of the clients.
- **Shows:** `sendfile`, `splice`, `copy_file_range` and reads by AIO or `io_uring` keep returning 0 on a descriptor that was opened before the append. `read` sees it. One case is fixed: [X603](X603-direct-aio-missed-appends.md).
- **Cause:** they compare the offset with the kernel's own size, and send no request.
- **Tried, a size beyond the end,** so that the kernel would ask. The first short read sets its size to the true end, and it then asks no more: `splice` missed 30 appends of 30.
- **Tried, polling** every 100 ms for each open reader. All three calls then saw the append in the end, but `splice` missed 28 of 30 that had just been closed. It was not kept: it is still wrong,
  costs a request for each open file, and moves every reader to a newer generation in the middle of a file.
- **Tried, a save that waits for the readers.** Each open told the primary. After a commit that told the other mounts that had the file open, and held its reply until each had
  refreshed the file and raised the kernel's size, or for 1.5 s. The prototype had 220 lines. Both marked tests passed with it, and so did those of L7, F5 and F14. With a link of 9 ms, on a busy machine:

  | | without | with |
  |---|---|---|
  | appends that `sendfile` missed after the writer's `fsync`; AIO alike | 30 of 30 | 0 of 30 |
  | the same, while the reader's mount is paused | 3 of 3 | 3 of 3 |
  | that `fsync`; and while the mount is paused | 15 ms; 0.25 s | 24 ms; 1.8 s |
  | open, read and close of a cached file at the far site | 1 to 3 ms | 12 ms |

  It was not kept. `TestStoresAndWritesKeepTheirOrderAmongBusyMappers` takes 54 s, and twice had not ended after 160 s. The likely reason, not traced, is that a mount
  drops pages before it answers, and those may be locked until the saver's lease ends. It also moves every reader to the newest generation, and adds to the protocol.
- **What cannot be had:** the kernel gave those 0 bytes while the mount's process was stopped, and nothing makes its size expire. So a save that ever stops waiting for a paused or
  cut-off mount leaves the wrong answer, and one that never does lets any reader stop all writers for good.
- **Tried, an answer that waits for no page,** for saves that make the file longer. Only the reader's half was built, and a request by hand stood for the primary's message.
  A follower has the last page, filled out with zeros ([L7](L7-the-kernels-size-and-pages.md)). Raising the size over it gave `splice` zeros after 297 of 300 appends, which is worse than a late end.
  Dropping that page first, or storing the new bytes in it, gave none, but the kernel takes the page's lock for both. So that is the attempt above again, with its waits.
- **Nothing is left that could cure it in the mount:** it gets no request, and a save cannot wait for it for ever. The kernel can. Linux's maintainers have since made `sendfile` and `splice`
  ask, for a file that is open for direct I/O, as most are here. That was read and not tried, and it leaves AIO and `io_uring`.

**How it ended.** AIO and `io_uring` are fixed by [the page cache](../154-the-page-cache-returns.md), through which the kernel asks for the size at the end. That leaves out descriptors that still bypass it.

`sendfile`, `splice` and `copy_file_range` send no request, as the paused mount showed. They give a true prefix, and `docs/posix.md` lets another machine's bytes stay unseen until the reader's `open`, `fsync`, `fstat` or lock. Promise 2 is about opens.

**Tests.** `TestX526...`: AIO sees appends, and `sendfile` is pinned.

From Linux 6.6, AIO without `O_DIRECT` is like `sendfile` again, since [reads are direct again](../176-reads-bypass-the-page-cache-again.md).

**Attacked,** by reading and with followers of two mounts' appends: the proof stands for a file that only grows. Beside a truncation, what is sent can have false zeros ([X1682](X1681-zeros-beside-a-truncation.md)).

**Since [399](../399-tests-that-asked-for-too-little.md):** it is a known issue again. A marked test asserts the right answer, and no test demands the wrong one.

**On Linux 7.3** `splice` still gives 0 while the mount is stopped ([405](../405-no-one-rule-for-permissions.md)).
