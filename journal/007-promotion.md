# 7. Who may become primary

*2027-01-04.*

## The problem
Every in-sync server has every commit, unless it has restarted on an old disk. A new primary must
have them all.

## Options (reasoned, not measured)
1. **Elect anyone in sync, then fetch the newest journal.** It needs a second way of moving records,
   from follower to primary, which would run only after rare faults and so be little tested.
2. **Elect the server that already has the newest journal.** Chosen.

A server that has been level with a primary since it started is *vouched*, and needs no comparison. So
the usual failover waits for nobody. One that has restarted compares journals with the others before it
asks to be elected, and again after it is elected, when the answers come from followers that no longer
accept the old primary. If another is newer it steps aside. The voters also pass round the newest commit
that they have heard of, and a journal that ends before it is refused.

## What reading it again found
**A site back from a backup could forget that it had seen a newer journal.** After a power cut everywhere,
the newest commit that the voters pass round is gone too. The restored servers heard the other site, which
let them recover. If that site was then cut off before the election, they compared journals only with each
other, and one was elected, without the last commits. Now a newer journal
counts even after its server falls silent. The price: if a site is lost within two seconds of a power cut
everywhere, and it was a record ahead, the grid stays read-only until it returns or an operator promotes.

## What the simulation found
- **A silent follower's read lease never ended.** The primary renewed it with every beat, from the
  follower's last request for one. Safe, but saves paused for 3.1 s instead of 1.7 s. Now there is one
  lease for each request.
- **A lost message left a follower out for ever.** After fetching the state it said so once. Three
  seeds in the first 700 lost that message.
- **A save could be confirmed with one site's copies in a two-site grid,** in two ways. A joiner may
  take a dead server's place while single-site saves are waiting; and a paused primary may wake and
  confirm a save from before the pause. We had argued that the first was harmless, since the call began
  in single-site mode. The promise says otherwise, so such a save now waits for its far copy, and the
  lease is checked before every reply, even for a committed record.
