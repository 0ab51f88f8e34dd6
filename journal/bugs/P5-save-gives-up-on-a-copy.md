# P5. After one store's death, an append to a large file failed at ten minutes

- **Found by** the audit of 0f0cbb5.
- **Showed:** `close` gave `EIO` after 600 s, while the copy that it waited for was still on its way.
- **Cause:** A client gave up any change that had had no answer for ten minutes.
- **Fix:** Each minute the primary tells a caller that its change waits for a copy (`Reply.awaits_copy`), and the ten minutes run from the last such news. The copy fails by itself if a store stops answering.
- **Test:** `TestP5AChangeWaitsForAsLongAsItsFileIsBeingCopied` and `TestP5ACallerIsToldOfACopyUntilItEnds`, in virtual time.
- **Cost:** A new field, which a client of release 0.1.0 ignores. For a copy that hangs, see X144.
