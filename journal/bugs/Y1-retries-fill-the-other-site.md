# Y1. Retries of a log's save filled the site that had room

- **Found by** independent testing of files' contents under stress.
- **Showed:** 20 MB took 579 MiB at one site, after the other had been full for 10 s.
- **Cause:** each attempt forgot the copy that it had made, and the next began under a new name.
- **Fix:** a failed upload keeps its name and its receipts.
- **Test:** `TestY1ARetryGoesOnFromTheCopyThatWasMade`.
