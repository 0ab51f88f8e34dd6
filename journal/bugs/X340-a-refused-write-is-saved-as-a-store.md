# X340. A write that had failed was saved with a mapping's stores

**Found by** a developer, while working on related bugs.

**Showed.** Through the page cache, a `pwrite` to a page that a mapping had dirtied gave `EROFS` in a cut. After the heal, `msync` saved its bytes.
**Cause.** The kernel puts the bytes in its page before it asks. [X1](X1-a-failed-write-stays-in-the-page-cache.md) has the page dropped, which writes it back first, and there they looked like stores.
**Fix.** Until it has been dropped, such a page is not taken back, and one that was taken while the write waited is discarded. The write may have replaced stores, so the file's writers fail, as for any dropped bytes.
**Test.** `TestX340ARefusedWriteIsNotSavedWithAMappingsStores`.
**Cost.** `msync` and `close` then give `EIO`, even if no store was replaced.
**Left.** A save that comes during the write itself can take its bytes, as they are in the page before the mount hears of them.
