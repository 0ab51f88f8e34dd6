# P8. A restarted server learned nothing from its neighbour

**Found by** the audit of 0f0cbb5.

**Showed.** At a cut-off site a server came back and ran beside its neighbour, which had everything. When that died, files confirmed at both sites were old or absent, flagged.

**Cause.** Only a primary sent records.

**Fix.** After 3.2 s with no primary and no election in reach, a server fetches its neighbour's committed state (`replication/neighbour.go`). It does so only if that continues
its own commits, there is no conflict, and it has the neighbour's memberships, which are the guards that it has against a primary. It gains no lease and no standing in an election.

**Tests.** `TestP8...`, in `test` and `internal/testing/sim`.

**Cost.** Two new fields in `JournalState`. It learns nothing if its disk was empty; an empty disk does not answer.
