# X801: an order to promote let another server win an ordinary election

- **Found by** [X800](X800-two-promotions-share-an-epoch.md)'s fixer, in the simulation.
- **Showed:** a former sole site and an empty witness were waiting, and one server was promoted. Its neighbour won first, unforced, so the site took writes as the operator expected.
  But the epoch did not leap, no orphans were kept, and the lost history's sessions and inodes could be given out again.
- **Cause:** the order ended the recovery of all who heard it, for every purpose and for good.
- **Fix:** such a voter is only excused. It helps to elect a server that is being forced, and no other, until the promotion is in its log, or it backs a primary, or it has heard all four others.
  If the order lapses, it says again that it is recovering. If its disk was empty, it notes that there, so that a restart does not hide it.
- **Tests:** `TestX801...`, in `internal/testing/sim`.
- **Cost:** if the promoted server dies before it is elected, the order must be given again. The membership's file has a new, optional field.
