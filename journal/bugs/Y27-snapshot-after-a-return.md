# Y27. A snapshot after a site's return was at one site

- **Found by** independent testing of saves across outages.
- **Showed:** `snapshot create` succeeded during a catch-up, and its file was lost with the other site.
- **Cause:** a snapshot changes only metadata.
- **Fix:** it vouches for its project, whose queued files [one gate](../331-one-gate-for-confirmations.md) has copied first.
- **Test:** `TestY27ASnapshotWaitsForItsProject`.
- **Cost:** the command waits for its project's part of the catch-up.
