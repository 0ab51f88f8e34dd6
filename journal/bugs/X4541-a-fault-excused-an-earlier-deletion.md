# X4541. The simulation's judge let a fault excuse an earlier deletion

- **Found by:** checking [the change to `excuseLosses`](../475-bytes-at-the-networks-speed.md#unsaved-bytes-have-a-package).
- **Class:** a judge that was too lenient. No loss is known to have passed it.
- **Cause:** just before a fault the judge looked at what was synced, and just after it at what was written. If the deletion of a site's last copy was written before any destructive fault and synced after it, neither look blamed it.
- **Fix:** every look counts a deletion from when it is written. That is stricter than 0.4.0's judge too.
- **Test:** `TestX4541...` in `internal/testing/gridsim`.
