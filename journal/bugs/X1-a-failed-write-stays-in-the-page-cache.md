# X1: a write that had failed was read from the page cache

- **Found by** a fault test.
- **Showed:** in `TestNothingThatFailedUndoesWhatCameAfter`, a mount with `--old-kernel` gave the bytes of a write that had got `EIO`, unflagged, after the heal.
- **Cause:** it came with L7's fix, since which an open keeps the pages unless the file has changed. The kernel fills its pages before it sends a write, and kept them when that failed.
- **Fix:** a failed write through the page cache drops its pages, and has the next open drop all.
- **Test:** `TestX1AWriteThatFailedIsNotReadFromThePageCache`.
- **Cost:** none.
