# Y25. A snapshot's restore that met a site's death left a file on one machine

- **Found by** independent testing of saves across outages.
- **Showed:** a step was in flight when the site was dropped, and succeeded with no second copy.
- **Cause:** the list of requests that wait after a change of mode lacked it.
- **Fix:** [one gate](../331-one-gate-for-confirmations.md), which knows no kinds of request.
- **Test:** `TestY25ASnapshotsRestoreThatMeetsASitesDeathWaitsForAllItsFiles`.
- **Cost:** a step's outcome lists its files, for a retry.
