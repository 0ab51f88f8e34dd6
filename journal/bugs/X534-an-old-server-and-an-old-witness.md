# X534. An old server and an old witness outvote a sole site's other server

**Showed.** One of a site's servers and the witness are backed up. The other site is cut off, and files are saved. Both disks are put back, the cut heals, and the server with the saves
is slow to start. The rest take writes and give old answers, unflagged. When it starts, the grid stops with two histories. The saves' copies are kept ([X532](X532-orphans-of-another-history.md)).

**Cause.** The site that was cut off has not restarted, so it vouches for its own journal, under a membership that it does not know to be old. The witness confirms that membership.

**Fix and cost.** As [X681](X681-dropped-unawares-with-old-disks-at-both-sites.md): the server and the witness no longer count each other's word as they catch up.

**Test.** `TestX534AnOldServerAndAnOldWitnessWaitThoughTheOtherSiteRanOn`.

**Found by** X530's fixer, by reading.
