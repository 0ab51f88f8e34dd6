# Y29. Restores on a two-site grid left files at one site

- **Found by** independent testing of saves across outages.
- **Showed:** files from an outage were restored during the catch-up, and were lost with their site.
- **Cause:** as [Y28](Y28-restores-in-an-outage.md).
- **Fix:** [one gate](../331-one-gate-for-confirmations.md).
- **Test:** `TestY29ARestoreAfterAReturnWaitsForTheOtherSite`.
- **Cost:** the restore waits for the copy.
