# X961. With release 0.1.0's witness, a promotion could end in an ordinary election

- **Found by** a tester of X801's fix.
- **Showed:** `promote` succeeded with no leap in the epoch and no orphans kept, and the lost site's return stopped the grid.
- **Cause:** that witness catches up on hearing of the order, and then votes for anybody. The promoted server's neighbour could win first.
- **Fix:** a server does not stand unforced while it hears that its neighbour is being promoted (`Replica.neighbourIsForced`).
  If the order lapses or its server restarts before the election, that witness still votes by its own rule, as in [X956](X956-old-voters-hide-empty-disks.md).
- **Cost:** an order that cannot succeed keeps the neighbour from standing for its 10 s.
- **Test:** `TestX961...` in `internal/testing/sim`.
