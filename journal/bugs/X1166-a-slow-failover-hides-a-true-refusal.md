# X1166. After a slow failover, a true refusal is reported as `EIO` (open)

- **Found by** CI, once, in `TestEitherSiteDies`. That test is right and unchanged, so it can fail again on a busy disk.
- **Shows:** a site died, and the new primary served 4.4 s later, where 2 is usual. A removal that had been in flight gave `EIO`, and not `ENOENT`. A site that hangs does the same.
- **Cause:** the cost of [X535](X535-a-refused-change-was-seen.md)'s fix, which doubts such a refusal after 4 s.
- **Why it was slow:** by all signs, a busy disk. After the lease's 1.6 s come the election and the drop of the dead site, about 18 [writes of the membership](../088-elections-on-slow-disks.md) one after another.
  With 155 ms added to each, failovers took 4.3 to 4.5 s, and logged the same steps.
- **Tried:** letting the refusal stand if two servers had broken off their streams and still refused connections, and the very next primary had all that its neighbour had.
  With slowed writes, 30 such `EIO`s in 8 deaths of a site became none in 30. It did nothing for a site that hangs.
- **Why that was undone:** a tester made it give [X860](X860-refused-here-and-seen-there.md)'s wrong answer in every run, where there had been `EIO`: behind a relay that closed connections to running servers,
  and when the dead site was started again while cut off. `EIO` says only that the outcome is unknown, which is true. No rule in the writer can know that a site will stay dead.
- **Left to try:** an election with fewer writes in a row would make it rarer. Only X860's commit in two phases would end it.
- **Test:** `TestX1166...` in `client/metaclient`, marked as a known bug.
