# X3511. In an outage, a snapshot waits for no second copy

- **Found by:** independent testing of the core, as a lead.
- **Showed:** with a site down, `snapshot create` succeeded though an older file of its project was on one machine. limits.md has it vouch for its project.
- **Cause:** `vouchForProject` and `makeSafe` look for missing copies only while both sites are in sync.
- **Fix:** open. Look through the indexes of the sole site's stores.
- **Test:** `TestX3511ASnapshotInAnOutageWaitsForSecondCopies`.
