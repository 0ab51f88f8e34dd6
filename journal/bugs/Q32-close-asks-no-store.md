# Q32. A paused writer's close asked no store

- **Found by** independent testing of recovery.
- **Showed:** a site's stores were wiped after a background save. The `close` succeeded at once, and named both sites.
- **Cause:** it had nothing to upload, and the primary had yet to miss the stores.
- **Fix:** the client sets `Save.ask_stores`, and [one gate](../331-one-gate-for-confirmations.md) waits until each of the file's stores has answered or been missed.
- **Test:** `TestQ32ACloseAsksTheStoresOfWhatWasSavedUnasked`, `TestQ32AskingStoresEndsOnlyOnceADeadOneIsMissed`.
- **Cost:** such a `close` or `fsync` takes up to two more round trips.
