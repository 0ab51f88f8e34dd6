# X241: whoever may only write a file cannot find its holes

- **Found by** a tester of the first fixes.
- **Seen:** `SEEK_DATA` and `SEEK_HOLE` failed with EIO. In 0.1.0 that took inline bytes, and X211's fix spread it to any file.
- **Cause:** a withheld layout is not kept, so a seek asked for it again and again.
- **Fix:** a seek uses such a layout once, as it reads no bytes (`outline`).
- **Test:** `TestX241WhoeverMayOnlyWriteFindsDataAndHoles`.
- **Cost:** each such seek asks a server. A mount of 0.1.0 still fails it.
