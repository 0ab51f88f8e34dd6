# X123. A sole site could resume on backups that lacked its last second of changes

**Found by** a tester of the first fixes.

**Showed.** A site was alone. Both its metadata disks were backed up, a file was saved, and within a second or two the site and the witness all lost power. On the backups the site
resumed, and did not flag its answers. X360 has the same cause: while the site that was left out still voted, the lease outlived the witness, and single-site saves went on.

**Cause.** The witness heard of commits by gossip and saved them once a second (M3). Nothing waited for that.

**Fix.** While the membership is single-site, a record is committed only once the witness has saved its position. The witness then saves at once, and commits share its writes.
With the witness silent the primary takes no changes.

**Tests.** `TestX123ASoleSiteIsNotElectedOnDisksThatLackItsLastSecond` and `TestX360ASoleSiteSavesNothingOnceTheWitnessHasDied`.

**Cost.** A single-site commit takes one or two round trips to the witness, each with a write to its disk. A witness whose disk is full or hangs stops a sole site's writes.
Two-site commits are as they were. `Gossip.witnessed` is new in protocol 5; a witness of release 0.1.0 is not waited for.
