# X143. The Go client published half of a file that it had made

- **Found by** a tester of the first fixes.
- **Showed:** `O_CREATE` without `O_TRUNC`, and 32,768 writes that did not adjoin: others saw them before any `Sync`.
- **Cause:** F7 left that case out.
- **Fix:** No private handle saves unasked. `salvage`, which relied on it, syncs when a write is refused.
- **Test:** `TestX143APrivateHandleSavesNothingUnaskedInAFileThatItMade`.
- **Cost:** Such a write gives `EFBIG` until `Sync` has been called.
