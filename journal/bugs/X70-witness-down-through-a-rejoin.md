# X70. A witness that was down all through a rejoin vouched for old disks

**Found by** a developer, while working on related bugs.

**Showed.** A site was alone, and the witness stopped. The site's two metadata disks were backed up. The other site rejoined, and files were saved. Both disks were then
put back, the other site was out of reach, and the witness started. The three took writes and gave old answers, unflagged.

**Cause.** The four servers could end single-site mode by themselves. The three then started on the same bytes as if all had lost power when the witness stopped, after which
they must resume. They cannot tell the two stories apart, so the only fix is to refuse the changes of the first.

**Fix.** While a membership in the log is single-site, a majority must include the witness (`needsWitness`). A proposer holds back the servers' acknowledgements until the witness has the same entries.
A drop enters no log before the witness has answered, so a site and the witness that die together leave the grid two-site, and the site's return is still enough, [unless it has restarted](X531-a-site-forgets-its-time-alone.md). `twinfs status` knows the rule.

**Tests.** `TestX70...`, in `internal/testing/sim`. One kills the witness at each moment of a rejoin.

**Cost.** If the witness dies while the grid is single-site, the other site's return no longer ends the read-only spell: the witness must be started or replaced.
It holds once no server of release 0.1.0 is left. An earlier attempt was undone for this cost, which `twinfs status` had not been taught.
