# X1602. A read beside `ftruncate` held up a file for 30 s

- **Found by** putting other calls in the place of [X1045](X1045-a-read-beside-an-allocation.md)'s allocation. Failed AIO, writes, appends and `chmod` kept every read under 0.4 s.
- **Cause:** the kernel takes a truncation's size, and then waits for the locked page while it still ignores other sizes. If another machine has shortened the file meanwhile, the page's read waits for a smaller one.
- **Fix:** the read gives way after 1 s, as to an allocation that zeroes. That gives `EIO` if the page was not only read ahead. So that a slow machine fails no read, the kernel must also have ignored four sizes.
- **Test:** a case of `TestX1045...`.
