# 135. The stores remember the membership

*2027-01-08.*

## The problem
A majority whose disks have all gone back in time cannot know it. Three stories were left. A stale site took over if the stores were silent, or no disk was empty ([X1000](bugs/X1000-old-disks-with-the-stores-away.md)).
Files were deleted if no store had heard of the parting ([X1001](bugs/X1001-no-store-heard-of-the-parting.md)). And a site that had once been alone took writes beside the other, if it and the witness were restored.
The manual said that nothing could prevent the last. That was false: the stores are more disks, and are seldom restored with the servers.

## The rules
A membership names its *keepers*: the grid's stores. To *record* it is to have half of the keepers at one site that it lists sync its milestone.

1. A membership takes effect only once it is recorded: until then its epoch commits nothing, and commits wait for the servers that it drops.
   A sole site records that it is *rejoining* before it proposes the other's return. A change of keepers is recorded by the former ones too.
2. Voters that have only one another's word hear over half of the keepers, at every site that a membership in their log lists, or at both if one says "rejoining".
   They wait if any store knows more. An empty store does not count, nor does an answer from before a voter's last restart.
3. Milestones carry the last commit, which every heartbeat renews. A shorter journal is unfit.

**Why that is enough.** Let old voters believe in M, and let N be a later membership that has taken effect. Take the first one after M that was recorded; M's keepers are its keepers, or its former ones.
If M lists both sites, the voters ask at both, and so at the one where it was recorded. If M lists one site, then either it lists only that site too, and was recorded there, or a rejoin came between. That was recorded at M's site
before it was proposed, and makes the voters ask at both. Half and over half meet, and a store's milestone never goes back.

## Options
- **Record at each listed site, with the witness standing in for one.** That was the plan. The proof does not use it, since a two-site membership's believers ask at both. And it would stop a failover while the witness
  and one site's stores are dead. The primary still sends to every keeper, and waits only for the quicker site.
- **Have a store that has answered refuse earlier terms.** This was to stop a primary that is still recording while others ask. But a voter catches up only on gossip that was sent after its own start, which has every membership that it
  voted for. What is left is a primary that records, commits and dies during the asking, so the asking begins again whenever a voter restarts. A fence would also have let a recovering voter with a high term stop a sound primary.
- **Take the stores from `cluster.toml`, or from the catalog.** Each server may have another list, and an old disk has an old one. With four stores added to three, the four can record what two of the three never see.
  So the membership names them, and they change in two steps. Only a membership that names none at a site goes by `cluster.toml`: a new grid's first, a promotion's, and all until protocol 5 is retired.
- **A few keepers, and not all stores.** It would bound the calls, but a minority of dead stores could then stop a failover. With 1,000 stores a failover makes about 2,500 small calls on 1,000 new connections. That was not measured.
- **Wait for heartbeats** (X1001's first attempt): 1.6 to 2.6 s for each drop. The milestone is pushed instead.
- **Push once the membership is saved as committed.** One more write in a row. It is pushed as soon as it is decided, beside the proposer's own write.

| in the simulation, with 150 ms for every write, voters' and stores' | no keepers | keepers |
|---|--:|--:|
| a follower dies | 2.61 s | 2.61 s |
| the primary dies | 3.91 s | 3.91 s |
| the other site dies | 3.07 s | 2.92 s |
| the primary's site dies | 4.23 s | 4.23 s |

These are means of 8 seeds, to the first commit. Stores that are slower than the voters add the difference.

## What went wrong on the way
- **A site could be left alone with too few stores.** It could then neither commit, nor record a rejoin, so a short cut became an outage. Now its keepers must answer before the other site is dropped.
- **A primary that waits for stores blocks `promote`,** which refuses while there is one. So it resigns after 8 s, and does not stand again until they answer. In a cut, the other site then takes over.
- **One wiped store and a power cut needed an operator,** in about one seed of fifty. Stores that had been given up were no longer keepers, so sites were down to one or two. Now a site keeps three if it has them.
  And if all have answered, one empty disk is passed over, which matters only to a site of one or two stores. There, the one store that recorded a membership may be the one that is lost.
- **A store is named only once it has a milestone,** or a power cut in a grid's first second finds every keeper empty.
- The first random test demanded every commit. But if all the disks that had one go back within a heartbeat of it, nothing knows of it. It now demands every membership that took effect, and the commits before that.

## Broken on purpose
Each of these was taken out in turn, and a story in `internal/testing/sim` failed: the wait in a new epoch; the wait after a drop; recording a rejoin; heeding it; the former keepers; half, for one; a listed site, for any;
over half, for one; not counting an empty store; asking afresh; heeding an objection; waiting a moment for the rest; a sole site's asking; the witness's waiting for the servers; the last commit; the keepers' answer before a site is dropped;
naming only stores that have a milestone; the early push; taking back a rejoin that came to nothing; and resigning. That a store keeps another history's milestone is shown by package `store`'s test.

## What is left
- A site's stores restored along with its servers and the witness; and a witness restored to before `promote --lose`, beside the site that was given up. The stores that know are out of reach. [Two histories](069-split-brain.md) are still found out when they meet.
- The last second's commits, if every disk that had them goes back.
- From a promotion until the keepers are named again, about half a second, and until protocol 5 is retired, nothing waits for the stores.
- Each store writes one small file a second while the grid is changing.
- No read-only spell of [X556](bugs/X556-writes-wait-for-a-missing-voter.md) was ended. Both ways that were looked at need more than these rules:
  - *A rejoin without the witness.* A witness that was only cut off would then vouch for a sole site's old disks, so every restart at a sole site would have to ask the stores. The returning servers also need a new way to catch up, from two voters.
  - *A site's death while a server at the other is down.* That server could catch up from its neighbour, the witness and its own site's stores only if each two-site membership is recorded at both sites, or known to the witness.

## Orphans
An orphan that a store made before the primary took office, and that is of no live blob, is kept for 30 days (`orphan_grace`). A general quarantine would hold far more space, and save only the same nameless blobs.
A time in each dead copy would have changed their format. Instead one key says how long ago each place in the queues was given out. It moves about once a day while such orphans wait, and by two days at most, so a clock that leaps cannot empty it.
They are kept even on a full store: `twinfs node release` frees them.
