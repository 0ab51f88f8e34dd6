# 69. Split brain: preventing it, and keeping both histories when that fails

*2027-01-05.*

## The problem
Southmere was once the only site in sync, and was backed up then. Northgate rejoined, and files were saved. Southmere came back
from the backup, out of Northgate's reach, beside a witness with an empty disk. Its membership said "sole site", so the three recovered
by themselves and served old data, unflagged. When the cut healed, Northgate's servers set their databases aside without a word to
anyone, and its confirmed files were swept from the stores. A site given up by `promote --lose` could do the same.

## An empty witness
The rule was "a sole site and the witness suffice, if at most one of the three is empty". It took the three for independent
disks. But a site's two are restored together, and then only the witness can know better.

1. **Let an empty witness learn from servers that have not restarted.** This keeps the common case automatic, and was the first
   plan. It fails for a site that was cut off, and given up while it ran: it sees the witness fall silent and return empty,
   exactly as in the harmless case.
2. **Make a rejoin need the witness,** so that an honest witness always knows of it. That does nothing for an empty one, and a
   site could not rejoin while the witness is down.
3. **An empty witness never counts.** Chosen. The price is an operator's command when the witness loses its disk during a site's
   outage. A witness that only restarts costs nothing, as before.

## An equally old witness
Then a majority agrees on the past, and nothing can tell it otherwise. A witness that was down all through the rejoin is as good as
old. What is left is to notice when the histories meet.

1. **By the journals,** which already find out when a follower has commits that the primary lacks. But that is after a primary has been
   elected, and commit marks are not synced, so the last commits would be cut as never committed. Worse, journals are compared by each epoch's
   number and first record. Back up stopped servers, and both histories begin the same epoch at the same record.
2. **A random number in every epoch,** which would make that comparison exact. It changes the journal's frames, the stores' fence and every
   place that shows an epoch.
3. **By the memberships.** Chosen, with the first as a second line. Each membership lists its last 64 epochs with their primaries' random boot
   numbers. Raft promises that the more up-to-date of two logs has all that the other has committed. Voters check just that, at the first gossip,
   before any vote or record. So there are no false alarms: the simulation fails if one is raised.

A voter that finds a conflict saves a mark, passes it on, and backs no primary. Letting one side win and keeping the other for salvage
would avoid the outage. But Raft's terms would pick the winner, as a rule the restored site, whose old answers would go unflagged.

The operator chooses with `promote --lose`, which already sets a history aside, stops deletion and feeds `salvage`. The losing site's
databases are set aside without comparing if they have an epoch from after the parting, since its number proves nothing. A promotion that was forced
with an empty voter overrules whatever turns up later. One that was not does not: if that site is found to contradict it, it has taken writes since.

## What a real grid found
The simulation passed, and the first whole-grid run read **the wrong bytes**. Both histories had given out the same session, so the same
inode and blob number, and a restored store had given the same serial. One history's file was then a valid copy of the other's, and `salvage` took
two such files for one that had moved. Each session now numbers its blobs from a random start.

Inode numbers can still be shared, so a mount that lived through both histories must be restarted.
