# 218. A limping server steps aside

*2027-01-08.*

## The problem
Every commit waits for every in-sync server, and only 1.6 s of silence dropped one. A follower that was stopped for 0.9 s in each second set everyone's pace, for ever.

## The rule
The primary compares each server with the slowest of the others. It is *behind* while its answers to the gossip are 150 ms older, or it lacks a record that they have had for 100 ms. The primary also counts gaps between its own ticks.
A server *limps* once it has been behind for 5 s longer than level, if no other is unsteady, and it does not say that it is overloaded. It then steps aside as a server with a full disk does, and a primary first hands over.
It returns after 10 s of keeping up, or at once if it is needed or restarted. Each relapse makes its least time out four times as long, up to 43 minutes. It gossips the finding, so a failover keeps it.

In the simulation, such a follower was dropped after 6.6 to 7.0 s. On a real grid, saves were back at 80% of their rate or more after 15 s, for a follower and for the primary.

## Options
- **Telling load from a limp by processor time.** A server that shares its cores gets little of that either way, and the simulation has none. Chosen: time a trip through Go's run queue. That is short in a process that is stopped, and long in one that has too much to do.
- **Keeping the finding in the membership.** The last release would have to carry a field that it does not know. In gossip, a restart also clears it.

## What went wrong on the way
- The first probe of the run queue ran every 100 ms. In virtual time one seed of ten never dropped the limper, presumably as every pause fell on a probe. With random gaps, 24 of 24 did.
- The follower counted its own relapses, and seems to have counted two when beats came out of order. The primary now numbers them.
- When the limper's neighbour died, the site was dropped before the limper could return. That drop now waits for it, 3.2 s at most.

- The fault was first made of a pause and a resume. At a load of 265 its stops lasted up to 1.8 s, past the lease, and the row failed: three reads were flagged, and the primary, which had been dropped as silent, was back in sync.
  The lab now times each stop itself. That run also showed a flaw: the primary had found its own limp, but gossiped that only when handing over, so the finding was lost with the lease. It now gossips it at once.

## Costs and limits
- While a limper is out, a second fault pauses saves for longer, as the limper must first rejoin.
- A server that limps and is overloaded too is kept. So are two that limp at once, and one that is behind for less than half of the time.
- A primary whose own network is slow looks like three slow followers, and is kept.
- A follower of the last release cannot say that it is overloaded, and may be left out for it.
