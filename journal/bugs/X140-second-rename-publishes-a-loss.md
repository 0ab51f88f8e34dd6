# X140. A second try, or an exchange, put a file that had lost bytes in place of a good one

- **Found by** a tester of the first fixes.
- **Showed:** `mv new result || mv new result` left an empty result, after a job whose bytes were dropped. So did `RENAME_EXCHANGE` at the first try.
- **Cause:** X22 refused only once, and did not look at exchanges.
- **Fix:** Both are refused until an `fsync` has reported the loss, or the file has been emptied.
- **Test:** `TestX140AFileThatHasLostBytesNeverReplacesAnotherUnheard`.
- **Cost:** One who wants the damaged file in place all the same must first run `sync FILE`.
