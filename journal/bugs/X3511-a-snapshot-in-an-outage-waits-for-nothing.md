# X3511. In an outage, a snapshot waits for no second copy

- **Found by:** independent testing of the core, as a lead.
- **Showed:** with a site down, `snapshot create` succeeded though an older file of its project was on one machine. limits.md has it vouch for its project.
- **Cause:** `vouchForProject` and `makeSafe` look for missing copies only while both sites are in sync.
- **Fix:** in an outage the gate walks the snapshot, and has each file copied that is short. The stores' indexes would have taken time in proportion to the whole grid.
- **Cost:** the first snapshot of an outage copies its project within the site. If there is no room, the snapshot stays and the command fails.
- **Test:** `TestX3511ASnapshotInAnOutageWaitsForSecondCopies`.
