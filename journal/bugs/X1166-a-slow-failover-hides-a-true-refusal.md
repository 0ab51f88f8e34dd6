# X1166. After a slow failover from a dead site, a true refusal was reported as `EIO`

- **Found by** CI, once, in `TestEitherSiteDies`, which is unchanged.
- **Showed:** a site died, and the new primary served 4.4 s later, where 2 is usual. A removal that had been in flight gave `EIO`, and not `ENOENT`.
- **Why it was slow:** by all signs, a busy disk. After the lease's 1.6 s come the election and the drop of the dead site, about 18 [writes of the membership](../088-elections-on-slow-disks.md) one after another.
  With 155 ms added to each, failovers took 4.3 to 4.5 s, and logged the same steps. None was started over. That is unchanged.
- **Cause:** [X535](X535-a-refused-change-was-seen.md)'s fix doubted any refusal after 4 s without a primary, since the old primary's site might be showing the first attempt. A dead site shows nothing.
- **Fix:** the refusal stands if it comes from the very next primary, and whenever reads could be flagged, that server had every record that a running server had (`metaclient/doubt.go`).
  For that, two servers must have broken off their streams with no silence first, and be refusing connections still. The third's journal must be no further on.
- **Measured:** such failovers on real processes, under a load with many removals: 30 wrong `EIO`s in 8 before, and none in 30 after.
- **Cost:** [X860](X860-refused-here-and-seen-there.md) now also covers a slower failover, if the dead site later returns out of the other's reach, or was only behind a firewall that resets connections.
- **Left:** a site that falls silent, [X1200](X1200-a-silent-site-hides-a-true-refusal.md).
- **Tests:** `TestX1166...` in `client/metaclient` and `net/transport`.
