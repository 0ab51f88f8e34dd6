# X1980. A link failed with ENOENT beside a cached writer

**Found by** `test/differential`, with the page cache, seed 337.

**Showed.** With `--old-kernel`, a file was open for reading and writing, and another machine gave it a second name. Removing that name here took 2 s, and a new link to the file then failed.
**Cause.** The fix for X1800 voids every reply while the kernel's size is in doubt and a descriptor may write through the page cache. The doubt lasts after another thread's write, or another
machine's truncation. So the stats of [X202](X202-a-link-refused-for-a-false-count.md) never raised the kernel's count of links.
**Fix.** A removal holds the inode's lock, so no write is under way. It ends the doubt itself before those stats (`settleSize`).
**Test.** `link-after-write-and-unlink.txt` and `link-after-cut-and-unlink.txt`, in `test/differential/testdata`.
