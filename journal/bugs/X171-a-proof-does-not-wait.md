# X171: a gateway's new user got 503 while the metadata servers restarted

- **Found by** the audit.
- **Showed:** in the audit's load, two S3 reads failed in 50 ms, in the 0.4 s in which no metadata server ran. Other reads waited.
- **Cause:** redeeming a proof asked each server once. That this is what the audit met is inferred.
- **Fix:** it asks again for 3 s, while no server can be reached.
- **Test:** `TestX171AProofWaitsForServersThatAreRestarting`.
- **Cost:** with the whole grid down, a login fails 3 s later.
