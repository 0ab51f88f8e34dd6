# X1791. A write-back zeroed another machine's bytes

- **Found by** the differential test, seed 431. It came with [195](../195-pages-are-dropped-only-when-they-change.md), before which any growth dropped every page.
- **Cause:** a mapped page can be filled beyond the kernel's size, if another machine has lengthened the file. Kernels whose FUSE writes back through iomap zero the page beyond their size at each write-back.
  The size then grew, the page was kept, and the next write-back's zeros passed for stores.
- **Fix:** a short write-back is a padding, so the page is dropped before the size grows. Until the page is read again, zeros beyond that end never count as stores.
- **Left, by reasoning:** if the write-back crosses the growth, the page is dropped just after it. In that moment the mapping shows the zeros, and a zero that is stored there is not saved.
  Answering a read of pages with nothing beyond the kernel's size should end that.
- **Test:** `write-back-zeroes-the-tail.txt` in `test/differential`. The crossing has none.
