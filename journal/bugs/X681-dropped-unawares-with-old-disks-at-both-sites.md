# X681. A server that was dropped unawares vouches for one old disk at each site (open)

**Shows.** In the simulation. The witness is down, and one server is cut off and dropped. Its neighbour, and one server at the other site, are put back on backups from before that.
The fourth is slow to start. The rest take writes and give old answers, unflagged. When it starts, the grid stops with two histories.

**Cause.** Two voters that have restarted count each other's word as they catch up, so the one that ran on and the witness are all that they have really heard from.

**Tried.** Waiting for every server whenever only one is vouched for closes it. But a site that has just rejoined, with one server still catching up, could then not take over
when the other site dies, and two tests of that failed. What is left is for a restarted voter to count only those that have caught up themselves. That was not built.

**Test.** `TestX681AServerThatWasDroppedUnawaresDoesNotVouchForOldDisksAtBothSites`, expected to fail.

**Found by** [X680](X680-a-server-dropped-unawares.md)'s fixer, by reading.
