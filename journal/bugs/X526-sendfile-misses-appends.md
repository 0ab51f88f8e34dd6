# X526: `sendfile` at the end of a file misses another mount's appends (open)

- **Found by** a tester of the clients.
- **Shows:** `sendfile`, `splice`, `copy_file_range` and reads by AIO or `io_uring` keep returning 0 on a descriptor that was opened before the append. `read` sees it. One case is fixed: [X603](X603-direct-aio-missed-appends.md).
- **Cause:** they compare the offset with the kernel's own size, and send no request.
- **Tried, a size beyond the end,** so that the kernel would ask. The first short read sets its size to the true end, and it then asks no more: `splice` missed 30 appends of 30.
- **Tried, polling** every 100 ms for each open reader. All three calls then saw the append in the end, but `splice` missed 28 of 30 that had just been closed. It was not kept: it is still wrong,
  costs a request for each open file, and moves every reader to a newer generation in the middle of a file.
- **Left to try:** a recall that has the mount raise the kernel's size, and for which the writer's close waits. An open tells the primary nothing, so that needs a lease on every open file.
- **Tests:** `TestX526...` in `test/posix`, marked as a known bug.
