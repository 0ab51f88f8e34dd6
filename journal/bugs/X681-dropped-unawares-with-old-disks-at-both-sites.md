# X681. A server that was dropped unawares vouches for one old disk at each site

**Showed.** In the simulation. The witness is down, and one server is cut off and dropped. Its neighbour, and one server at the other site, are put back on backups from before that.
The fourth is slow to start. The rest take writes and give old answers, unflagged. When it starts, the grid stops with two histories.

**Cause.** Two voters that have restarted count each other's word as they catch up, so the one that ran on and the witness are all that they have really heard from.

**Fix.** A restarted voter needs three that have caught up themselves, or all four others (`membership.enough`). While the grid is single-site, a witness that has
caught up is enough with any two more whose disks are not empty, as no membership follows without it. A sole site and the witness still recover one another.
That also closes [X534](X534-an-old-server-and-an-old-witness.md). `twinfs status` knows the rule. The protocol is as it was.

**Tried first.** Waiting for every server whenever only one is vouched for. A site that had just rejoined, with one server still catching up, could then not take over.

**Tests.** `TestX681...`, in `internal/testing/sim`. One tries every majority and every late voter; 28 of its 55 cases failed.
`TestARestartedVoterWaitsOutItsPromise` restarted two voters together behind a paused primary, which is this bug's story. It now restarts them in turn, and still fails without the promise.

**Cost.** If two voters restart together while a third is down, writes wait for that one, which can start on an empty disk. That is new if the two are the witness and a server,
or a server at each site. If a site and the witness die together, or the witness loses its disk while a site is down, both of that site's servers must return, not one. No single fault costs more.

**Not covered.** A sole site's server and the witness, both put back on backups from its time alone, while its neighbour, which was cut off before the rejoin, is all that they can reach.
They hold the same bytes as after a restart in that outage, from which they must resume. It is a case of [two histories](../069-split-brain.md).

**Found by** [X680](X680-a-server-dropped-unawares.md)'s fixer, by reading.
