# Y33. A background save that met a site's death dropped later lines

- **Found by** independent testing of saves across outages.
- **Showed:** the other site was short of room for a moment, and the job's `close` later gave `EIO`.
- **Cause:** the committed save waited for a copy, and was answered `Unknown`, which drops all unsaved bytes.
- **Fix:** a background save vouches for nothing, so [one gate](../331-one-gate-for-confirmations.md) lets it pass. The `close` waits instead.
- **Test:** `TestY33NoAnswerToABackgroundSaveWaitsForACopy`.
