# O9 = P3: one dead mount stopped all freeing

- **Seen:** a user within a quota of 16 MiB filled a grid whose files held nothing.
- **Cause:** nothing was freed until every session had reported, and a dead one is awaited for ten minutes.
- **Fix:** once a site has lost half the room that it had, or is full, sessions that have not reported for `session_timeout` are no longer awaited. What they have reported is still kept.
- **Test:** `TestO9ADeadMountDoesNotFillTheGrid`.
- **Cost:** in that case a client that was only frozen or cut off loses, with an error, the deleted or replaced files and the unsaved uploads that it had yet to report. After a failover that is all of them.
