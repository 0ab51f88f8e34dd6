# X70. A witness that was down all through a rejoin vouches for old disks (open)

**Shows.** A site is alone, and the witness stops. The site's two metadata disks are backed up. The other site rejoins, and files are saved. Both disks are then
put back, the other site is out of reach, and the witness starts. The three take writes and give old answers, unflagged, until the sites meet and the grid stops in a conflict.

**Cause.** Their disks hold just what they would after a power cut with no rejoin, from which they must resume. Nothing on them can tell the two apart.

**Why it is not fixed** (reasoned, not tried). Only making a rejoin need the witness prevents it. After the loss of a site and the witness, the site's return would then leave the grid either
read-only with four sound servers, or saving single-site without the witness, against the fourth promise. That takes two faults, and this takes four and a restore.

**Test.** `TestX70AWitnessThatWasDownThroughARejoinDoesNotVouchForOldDisks`, marked as a known bug.
