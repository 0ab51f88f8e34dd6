# F3. With a full spool, close succeeded and mapped stores were gone

- **Found by** the review of 0f0cbb5.
- **Showed:** `mmap`, store, `munmap`, a child, `close` = 0, and the old contents.
- **Cause:** A refused write-back failed no handle, and the kernel tells only the first close.
- **Fix:** It fails the file's writers, and counts as a loss (F2).
- **Test:** `TestF3ACloseFailsIfItsStoresWereDroppedForAFullSpool`.
- **Cost:** None.
