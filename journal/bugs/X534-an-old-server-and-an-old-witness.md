# X534. An old server and an old witness outvote a sole site's other server (open)

**Shows.** One of a site's servers and the witness are backed up. The other site is cut off, and files are saved. Both disks are put back, the cut heals, and the server with the saves
is slow to start. The rest take writes and give old answers, unflagged. When it starts, the grid stops with two histories. The saves' copies are kept ([X532](X532-orphans-of-another-history.md)).

**Cause.** The site that was cut off has not restarted, so it vouches for its own journal, under a membership that it does not know to be old. The witness confirms that membership.

**Tried.** [X530](X530-old-disks-at-both-sites.md) closes this if the other site has restarted too. What is left needs a site's second server whenever its first and the witness have
both restarted. Voters and `twinfs status` cannot yet tell a witness that has run throughout from one that has just caught up. That was not built.

**Test.** `TestX534AnOldServerAndAnOldWitnessWaitThoughTheOtherSiteRanOn`, expected to fail.

**Found by** X530's fixer, by reading.
