# X3476. `finish-upgrade` misses a mount that is cut off

- **Found by:** independent testing of the operator's tools.
- **Class:** other promise.
- **Promise:** runbook.md: it "refuses while anything runs the last release", and only `--force` cuts older clients off. [The journal](../130-retiring-a-protocol.md) admits this limit, but the manual does not.
- **Showed:** a centre's path was cut for some seconds, in which the metadata servers were restarted and the upgrade was finished. Its mount of 0.3.0 was then shut out, and a job's unsaved write was lost, with an error from `close`.
- **Cause:** `checkUpgraded` looks only at the primary's open connections, though the mount still has its session.
- **Fix:** without `--force`, it refuses while the primary has not heard every session in the new protocol.
- **Test:** `TestX3476AnUpgradeIsNotFinishedWhileAnOldMountIsSilent`.
- **Cost:** a client that was killed looks the same, and holds the command up until its session ends, within ten minutes. So the test of old disks, which cuts the power, now gives `--force`.
