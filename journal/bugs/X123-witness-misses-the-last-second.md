# X123. A sole site can resume on backups that lack its last second of changes (open)

**Shows.** A site is alone. Both its metadata disks are backed up, a file is saved, and within a second or two the site and the witness all lose power. On the backups the site
resumes, and does not flag its answers. The save itself went with the two disks that had it; what is wrong is that nobody is told.

**Cause.** The witness hears of commits by gossip and saves them once a second (M3). If it is down while the other site votes but has yet to catch up, the lease goes on, and it misses more.

**Why it is not fixed** (not tried). Each single-site commit would have to wait for a round trip to the witness and a write to its disk.

**Test.** `TestX123ASoleSiteIsNotElectedOnDisksThatLackItsLastSecond`, marked as a known bug.
