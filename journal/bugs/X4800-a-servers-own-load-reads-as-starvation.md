# X4800. A server's own load read as starvation

- **Found by:** looking for why [a primary changed with no kill](../511-caches-outlive-a-failover.md) as a crowd arrived.
- **Showed:** a primary had one core to itself, and 3,000 clients arrived. `twinfs_withheld_share` rose to 0.45, where 0.35 starts a hand-over. It kept the lease only because the others read higher.
- **Cause:** a nap's lateness is excused by the server's own work, divided by Go's threads. There are at least four of those, and more than the processors if a running server is pinned. So a full server could read 0.5 on two cores.
- **Fix:** it is divided by the processors that the server may use, if those are fewer.
- **Test:** `TestX4800...` in `internal/base/starvation`.
