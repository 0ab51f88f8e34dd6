# Y4. A failed top-up dropped a long file's unsaved bytes

- **Found by** independent testing of files' contents under stress.
- **Showed:** `ls -l` met a returning site that was short of room. The job's `close` later gave `EIO`.
- **Cause:** the failed attempt replaced the upload that had the receipts, and the bytes had been freed.
- **Fix:** a failed attempt keeps the receipts that it began with, and the next goes on from them.
- **Test:** `TestY4AFailedTopUpKeepsTheCopiesOfAFreedBuffer`.
