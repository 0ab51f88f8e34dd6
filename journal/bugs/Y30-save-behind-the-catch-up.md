# Y30. A catch-up starved a save to a file that it had begun to copy

- **Found by** independent testing of saves across outages.
- **Showed:** an append to 6 MiB waited over a minute on a busy link.
- **Cause:** the save waited for the background copy, with its small share of the link.
- **Fix:** that copy is called off, and begun again as urgent: see [waiting for a copy](../332-waiting-for-a-copy.md).
- **Test:** `TestY30ASaveTakesOverACopyFromTheCatchUp`.
- **Cost:** what had crossed of those blobs crosses again.
