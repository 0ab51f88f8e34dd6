# 128. The last failing seeds

*2027-01-05.*

## The problem
About one new seed in a thousand [failed](098-deterministic-simulation.md#the-last-run-and-what-is-open), and CI runs a hundred new ones each time.
Each was replayed with prints, to learn whether the system or the judge was wrong.

## A mark just after a store's restart
Seed 7000074 at 7e0df17. `site-fills` restarted a site's stores 23 ms after a save began. The file had a good copy at each site. Its mark was read 6 ms
after the restart, when one copy was in doubt, and so named one site. Both the system and the judge could do better.

**The doubt lasted 537 ms, and nearly all of that was a wasted round.** The stores had lost power, so the primary's first order to list their copies went down a dead
connection and was reset. The next round came half a second later; with a thousand stores it would come after two. Saves that build on such a copy wait meanwhile.
The order is now tried once more at once, and in the same story the doubt lasts 21 ms.

**No speed would have saved that mark,** which was read before the registration had even been answered. The options were:

- *Count the copies in doubt.* That claims what has not been measured: the store may have come back on an old disk.
- *Have the mark wait for the comparison.* Every open carries the mark, and a large store's comparison can be long.
- *Let `site-fills` allow any single-site mark.* Then a full site could lower the promise unseen, which is what that fault is for. Other faults restart stores too.
- *Tell the judges of each restart.* Chosen. A mark may leave out a site only if a store there stopped after the save began, and started before the mark was read.
  Both judges had the old rule. They cannot tell which store has the copy. The simulation's search of the raw disks still checks such a save.

## A store that is cut from its own site
Seed 9010089 at bb913d8. The read tried both copies. One was across the cut link, and the other on the store that `chaos` had also cut from its own site.
That is a site's fault and a store's together, which no promise covers, and the judge already excused it when the store was dead.
It now also excuses `EIO` while a cut lies between the reader and a store of its site. Counting any cut between machines as an outage was rejected, since that excuses a whole episode.

With only the judges changed, both seeds pass, and their traces are the same line for line.

## A disk that hangs just after others were slow
This seed and the next were the only failures among 4,374 new ones at 6b4991f.

In seed 11230103 a follower's disk hung, and saves waited 3.4 s, where 3 are allowed. Two servers' disks had been slow until 3 s earlier, so the primary
[did not yet trust](042-hung-metadata-disks.md) that one was slow alone, and dropped it after 2.1 s. But it had also gone on giving it read leases, and commits waited 1.3 s more for the last.

- *Trust sooner.* That invites failovers on busy disks, and was not tried.
- *Give no lease to a server that is slow alone, whether or not it may be dropped yet.* Chosen. At worst its reads go to its neighbour for a while.

A disk that hangs within 2 s of several being slow still holds saves up for over 3 s, and for up to 5. The judge does not excuse that. Faults are seldom so close together.

## A flag that was read too late
In seed 11080239 `mkdir b/b` gave `ENOENT` on the mount that writes behind, though `b` existed. The sole site had lost power, and the other had come back from a backup and gave
a flagged answer, as it may. The judge read the mount's flag only after its other clients' looks had ended, 1.1 s later, and by then there was a primary. It now reads the flag at once.

That missed a save, which is a write, a `chmod` and a close. In seed 179915469919467 at 52d1e11 the mount's site was cut off, and came back from a backup, just after a create.
The `chmod` got `ENOENT`, when no change could be made there. The close then waited 5.6 s, until the cut had healed, and only then was the flag read.
It is now read before the close. The replay gives the same `ENOENT` at the same instant, and the flag is `1`.

## What a seed costs
Three seeds' profiles showed little of the simulator's own. The search of the raw disks takes 2 to 6%, and the collector 13%. The dearest seed spent a quarter of
its time in Pebble's compactions, which are the real system's. Nothing was changed.

## A primary that blamed its own freeze on the far site
Seed 179915469919489 at 52d1e11. A primary was frozen for 1.54 s just after its election, and its lease is 1.6 s. It woke with the lease still good, but the far site had last been
heard a little earlier than the grants. Before reading what was waiting in its sockets, it dropped both servers there as silent, and saves were single-site for a second, and marked so.
A primary that has not run for half a lease now gives its followers 300 ms to answer before it drops any. A dead follower is dropped that much later, and only after such a freeze.
A sweep of freezes near the lease's length did not show it on an even network; the test first mutes the far site for a moment.
