# X3062. Closing an empty file that nobody wrote gives EIO just after a cut

- **Found by:** independent testing of confirmations.
- **Class:** other promise.
- **Promise:** `EIO` is for a change in flight or a save, and here nothing was changed.
- **Showed:** on a mount that was in use, `close` waited 7 s and gave `EIO`. Later in the same cut it succeeds, as it always does in 0.3.0.
- **Cause:** since 6dfbbd49 `confirm` asks the primary about an empty file too. It falls back on `wasSafeWhenParted` only after `ReadOnly`, and not when the request went unanswered.
- **Fix:** it falls back after an unknown outcome too, if the file was empty and a server shows that it still is.
- **Test:** `TestX3062AnEmptyFileClosesThoughThePrimaryNeverAnswers`.
- **Cost:** that `close` still waits for the primary to be given up.
