# X1800. Before Linux 6.6, a `stat` could zero the bytes of a write

- **Found by** the tests of [X1682](X1681-zeros-beside-a-truncation.md)'s fix, with a writer that uses the page cache. The race is older than that fix.
- **Showed:** in 2 runs of 8, "zeros from 10 on". In the run that was traced, three readers got them from a page that the mount had just filled, so they were in the file.
- **Cause,** inferred from that trace and the kernel's source: `fuse_fill_write_pages` unlocks a page once it has copied a write's bytes there, and the request only refers to that page.
  A reply that changes the size has its caller zero the rest of the last page, without the inode's lock. If that comes before the mount reads the request, the mount is sent zeros.
- **Fix:** while a descriptor writes through the page cache, a `stat` or look-up whose size may differ from the kernel's is voided. The size is raised by a message, and lowered by a child's `stat`
  while another child holds the inode's lock, by a `touch` that the mount leaves unanswered. `lseek` holds that lock itself, so for a traced one the child's `stat` is safe.
- **Refused:** if the child is kept from the lock for 100 ms, the read that waits for it gives `EINTR`. So does an untraced program's first `lseek(SEEK_END)` after another machine has shortened such a file.
- **Rejected:** lowering the size to a page's edge and then raising it, which shows a false end; and refusing writes that end in zeros, which cannot be told from real ones.
- **Tests:** `TestX1800...`, and `pagecache/testdata/zeros`.
- **Failed:** lowering the size by the reply to the `touch`. That child then waited for the page with the lock held, while the next read needed a still smaller size. `TestX1045...` got `EINTR` in most runs.
  Slow allocations were wrongly blamed at first.
