# X1791. A write-back zeroed another machine's bytes

- **Found by** the differential test, seed 431. It came with [195](../195-pages-are-dropped-only-when-they-change.md), before which any growth dropped every page.
- **Cause:** a mapped page can be filled beyond the kernel's size, if another machine has lengthened the file. Kernels whose FUSE writes back through iomap zero the page beyond their size at each write-back.
  The size then grew, the page was kept, and the next write-back's zeros passed for stores.
- **First fix:** the page was dropped after a short write-back, and zeros beyond that end never counted as stores. If the write-back crossed the growth, the mapping showed the zeros for a moment, and a zero that was stored then was lost.
- **Fix:** a read of pages raises the kernel's size over its bytes before it is answered: see [264](../264-no-bytes-beyond-the-kernels-size.md).
- **Tests:** `TestX1791...`, `pagecache/testdata/cover`, and `write-back-zeroes-the-tail.txt` in `test/differential`.
