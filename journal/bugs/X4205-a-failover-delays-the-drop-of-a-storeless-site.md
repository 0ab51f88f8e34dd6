# X4205. A failover delays the drop of a site that has no stores

- **Found by:** the table of faults, under the race detector, in a whole run of CI on bc5afdc8. A replay of one simulated seed ran beside it.
- **Showed:** Northgate's stores' disks hung. 34 s later the primary lost its lease, unplanned. The grid was still two-site after 60 s, where 45 are promised, and four gateway saves got 503. Nothing was lost or wrong.
- **Cause:** a new primary begins the 30 s of `storelessAfter` again, unless the last one had recorded its finding. That is by design: `TestX1642TheNextPrimary...` demands it.
  Another grid of that run lost its lease in the same second, so the machine had probably stalled. There the primary moved to the other site, and `centre-path-cut` waited in vain for word of a cut path to it.
  `TestOneUsersChangesHoldUpNothingElseOnASharedStream` was running then too, under the race detector, and got "this server cannot answer". That was not traced.
- **Open.** No fix was tried, and the table is unchanged. So a stall of the machine can fail it.
  A cure must either store how long the stores have been silent, which is a new record, or let a new primary drop a site whose stores have been away for only seconds.
- **Test:** `TestX4205...` in `internal/meta/repair`, with a failover after 25 s.
