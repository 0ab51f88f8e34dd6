# X1680. A write through the page cache hung for ever

- **Showed:** within 8 s, with three readers and an `O_RDWR` writer on one mount, and another mount that truncated and appended. Only killing the mount ended it.
- **Cause:** the kernel keeps a write's last, partial page locked. The write waited to drop its whole pages, a read had locked those and waited for a recall to end, and the recall waited for the last page.
- **Fix:** a write drops pages as a recall does (`mmap.Pages.Drop`), leaving out those whose read is waiting. From Linux 6.6 such writes also [bypass the page cache again](../176-reads-bypass-the-page-cache-again.md).
- **Tests:** `TestX1680...`, in `test/posix` and `internal/client/files/mmap`.
- **Left to X1682,** and ended by [190](../190-no-size-grows-over-padding.md): with `--old-kernel` the same load kept a call waiting for over 50 s in one run. Whether that was a deadlock, or waits of 30 s for a smaller size one after another, was not found out.
