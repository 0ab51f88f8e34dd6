# X142. A lock that was given in a cut failed reads for no reason

- **Found by** a tester of the first fixes.
- **Showed:** After the heal, a reader got `EIO` once anybody opened its file, which had not changed. Another got it for good, though it had unlocked its range.
- **Cause:** F17's stand-in took the first current answer for a change, and ended only with an unlock of the whole file.
- **Fix:** It compares generation, size and `mtime`, and keeps its ranges.
- **Test:** `TestX142ALockThatWasGivenInACutFailsNoReadNeedlessly`.
- **Cost:** None.
