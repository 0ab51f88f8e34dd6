# O9 = P3: one dead mount stopped all freeing

- **Found by** the review of 0f0cbb5.
- **Seen:** a user within a quota of 16 MiB filled a grid whose files held nothing.
- **Cause:** nothing was freed until every session had reported, and a dead one is awaited for ten minutes.
- **Fix:** once a site has lost half the room that it had, or is full, sessions that have not reported for `session_timeout` are no longer awaited. What they have reported is still kept.
- **Test:** `TestO9ADeadMountDoesNotFillTheGrid`.
- **Cost:** a client that was only frozen or cut off lost what it had yet to report. That is X401, which is fixed, and X402.
