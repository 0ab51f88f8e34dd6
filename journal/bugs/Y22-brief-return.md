# Y22. A site's brief return left part of a file on one machine

- **Found by** independent testing of saves across outages.
- **Showed:** a returning site got a file's first blob, and was lost again. One store's loss then lost the file.
- **Cause:** a blob's second copy went as soon as that blob had crossed.
- **Fix:** it stays until the whole file has crossed, and no merge takes it: see [one count of copies](../330-one-count-of-copies.md).
- **Test:** `TestY22SecondCopiesStayUntilTheWholeFileHasCrossed`, `TestY22AMergeTakesNoSecondCopyThatIsNeeded`.
- **Cost:** that room is freed later.
