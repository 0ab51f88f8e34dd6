# O14. One failover under a caching crowd caused more

**Found by** the review of 0f0cbb5.

**Showed.** With 990 clients that each cached 1,024 directories, and servers with a quarter of a processor, one kill moved the epoch on about ten times.

**Cause.** Each new epoch empties every cache. The voter shared a lock and Go's run queue with the refill, and clients whose renewals were late fetched their answers again.

**Fix.** [217](../217-load-never-moves-the-lease.md), which also has what failed and what it costs.

**Tests.** `TestO14...`, in `test`, `meta/leases` and `client/cache`.
