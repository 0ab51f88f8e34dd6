# X603. An `O_DIRECT` read by AIO missed another mount's appends

- **Found by** a tester of the clients.
- **Showed:** it gave 0 bytes at the old end, every time. `pread` was right.
- **Cause:** for a file that the mount opens with `FOPEN_DIRECT_IO`, an asynchronous read goes by the kernel's own size, and sends no request.
- **Fix:** an open with `O_RDONLY|O_DIRECT` is not given that flag. Its reads pass the cache all the same, and the kernel asks for the size before one that goes beyond its own.
- **Test:** `TestX603...` in `test/posix`.
- **Cost:** one more round trip for such a read that goes beyond the end. If `fcntl` takes `O_DIRECT` away, reads use the page cache, as on a kernel before 6.6.
- **Left:** [X526](X526-sendfile-misses-appends.md). A writer needs the flag for its appends, and any other reader to keep out of the page cache ([L7](L7-the-kernels-size-and-pages.md)).
