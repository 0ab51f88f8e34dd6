# X2: a killed caller's truncation or hole left the old bytes in the page cache

- **Found by** a developer, while working on related bugs.
- **Showed:** as kin of [X1](X1-a-failed-write-stays-in-the-page-cache.md), on an ordinary mount. A program wrote, and was killed in a slow `ftruncate` or `fallocate`. After a new open, `sendfile` sent bytes that the file no longer had.
- **Cause:** the change was saved with the writes. The mount took it for one that the kernel knew of, but the kernel cuts its pages only after a call that succeeds.
- **Fix:** after either call fails, the next open, `stat` or `fsync` drops the pages.
- **Test:** `TestX2AKilledCallersTruncationOrHoleLeavesNoOldPages`.
- **Cost:** none.
