# 8. Raft for voters that cannot trust their disks

*2027-01-04.*

## The problem
Raft assumes that a voter never forgets. Ours may come back with an empty disk or last week's
backup, and cannot tell. A witness restored from a backup, with a site that never heard of the
last failover, is a majority that believes an old membership. Raft also draws its election time-outs
from an unseeded source, and the simulation must replay exactly.

## Options
All were reasoned through on paper; only the last was built.

1. **Raft as usual, with a standing leader.** The leader may be the witness, or a server that one
   site cannot see, so lease renewals need a route through it and leadership needs steering. A wiped
   follower is sent a commit index beyond its log, on which the library panics by design.
2. **A single Paxos register.** The best fit: no leader and no log. But it is consensus written by
   hand, and it needs the same guards against old disks.
3. **Raft that is never ticked,** so that its timers never fire. A server stands for election only
   when it has a change to propose, and each proposal starts with an election. Chosen.

With option 3 there is no standing leader, so the witness never leads, and cutting its path to one
site changes nothing. The lease does not pass through Raft: the primary asks all five voters
directly, ten times a second. A change costs four round trips (pre-vote, vote, the term's empty
entry, the membership), 38 ms in the simulation, which nobody notices beside a 1.6 s lease. Holding an
election first has a second use: a site that can speak but not hear cannot get "drop the other site"
into the witness's log, where it would stop the other site from being promoted.

## The guards
- **After any start a voter is recovering.** It hears from three other voters whose disks are not
  empty, or from all four, adopts the most up-to-date log, and only then votes or grants.
- **A sole site needs only itself and the witness.** That is sound only if nothing can be committed
  on one of those three plus the two absent servers. Changing Raft's membership with the mode would
  ensure it, at the price of recovering across joint configurations. Instead the absent site has one
  voice in any majority while the membership is single-site. That is five lines.
- **Answers from a process that has since restarted do not count.** Every message lists the boot ids
  that its sender knows, and a candidate that sees one change starts again. The first idea was to have
  a recovering voter raise everyone's term. That fails: a candidate that nobody has heard may already
  be at any higher term, holding the dead process's vote.

## What it costs
If a site dies and a server of the other site restarts in the two seconds before the membership records
that, the restarted server hears only two voters. The grid stays read-only until the first site
returns or an operator promotes by force. It cannot know that its disk is not old.

**Later.** An empty witness no longer counts toward a sole site's recovery, and voters notice when old disks have
made two histories all the same: see [entry 69](069-split-brain.md). The three voters that a restarted one hears from must
[have caught up themselves](bugs/X681-dropped-unawares-with-old-disks-at-both-sites.md).
