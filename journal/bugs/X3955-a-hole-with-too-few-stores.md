# X3955. `fallocate` erased a file that no save could fill

- **Found by:** reading the fix of [X3821](X3821-ftruncate-with-too-few-stores.md).
- **Showed:** with one store at each site and one of them dead, punching or zeroing the whole of an open file succeeded, though no write could follow.
  Punching half of it waited for the other half's copy, and gave `EIO`.
- **Cause:** a hole needs no store, and only a truncation asked whether enough of them run.
- **Fix:** `Allocate` asks too, if it zeroes. Any other edit erases bytes only in the save that replaces them.
- **Test:** `TestX3955...` in `test`.
