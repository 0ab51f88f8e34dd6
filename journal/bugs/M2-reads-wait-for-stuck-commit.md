# M2. Closed files could not be read while a change could not be committed

**Found by** the review of 0f0cbb5.

**Showed.** At a sole site whose standby hung, or died while the other site was catching up, reads waited 16 s and gave `EIO`.

**Cause.** The primary kept its lease, so clients never asked for flagged answers, and a current one waits for any pending record that it depends on.

**Fix.** A primary whose commits are stuck is no longer current to clients, and grants no read leases (`Availability.Stuck`). The ordinary flagged path then serves.
It does not resign: that would turn a few seconds of a busy disk into an election on that same disk.

**Tests.** `TestM2...` in `test/failover/stalled_commit_test.go`.

**Cost.** While commits are stuck, all reads are flagged, and not only those that depend on the pending change.
