# X70. A witness that was down all through a rejoin vouches for old disks (open)

**Shows.** A site is alone, and the witness stops. The site's two metadata disks are backed up. The other site rejoins, and files are saved. Both disks are then
put back, the other site is out of reach, and the witness starts. The three take writes and give old answers, unflagged, until the sites meet and the grid stops in a conflict.

**Why no fix keeps the promises.** Take the backup at the moment that the witness stops, and compare two stories. In the first, all three lose power at that moment and start again.
They must resume by themselves ("every process dies at once"). In the second, only the witness stops, the other site returns, a change is made, and the disks are put back.
The three then start on the same bytes as in the first, and hear the same silence, so they do the same. A fix must therefore refuse to resume in the first story, or refuse
every change in the second, while all four servers are sound and only the witness is down, which the grid promises to ride out.

**Tried.** The second: a sole site's membership could not change without the witness, and it took no changes without hearing it. The story's saves were then refused. But after
a site and the witness had died, the site's return left the grid read-only, and `TestTheStatusKnowsWhichVotersAreEnough` failed, as `twinfs status` says that this return is enough.
It was undone. That outage takes two faults, and this bug takes four and a restore.

**Test.** `TestX70AWitnessThatWasDownThroughARejoinDoesNotVouchForOldDisks`, marked as a known bug.
