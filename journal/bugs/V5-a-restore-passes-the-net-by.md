# V5. A restore after an outage passed the safety net by

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** contents that were saved in an outage, and then replaced by a restore, ended with the project's short keeping time.
- **Cause:** only a save marked a version for the net.
- **Fix:** both kinds of restore go through `putContentsBack`, which always marks what it replaces. So do the removals of `versions restore` and `rollback`.
- **Test:** `TestV5...`.
- **Cost:** what any restore replaces takes room for seven days, outside quotas.
