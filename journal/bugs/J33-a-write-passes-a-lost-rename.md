# J33: a write was saved over the file that a lost rename was to protect

- **Found by:** independent testing of write-behind.
- **Showed:** after `mv results results.old` was lost, a write to `results` was saved, and only then did its `close` fail.
- **Cause:** written bytes were let past a loss, since their `close` was to fail. A failing `close` undoes nothing.
- **Fix:** [a loss closes its directories](../350-a-loss-closes-its-directories.md) to saves and opens to write too.
- **Test:** `TestJ33...`
