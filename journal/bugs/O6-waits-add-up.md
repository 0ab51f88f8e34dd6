# O6. Waits of 0.9 s for a processor stopped all writes

**Found by** the review of 0f0cbb5.

**Showed.** With the four servers stopped for 0.9 s of each second, in turn, every change failed and the lease moved again and again.

**Cause.** A renewal is a round trip, so the waits at its ends add up. The primary woke, found its lease over, and stepped down, with the grants that renewed it waiting to be read.

**Fix.** A primary that has been frozen listens for as long again, up to a lease, before it steps down or drops anyone. No lease is longer: it acts on none
meanwhile, and voters renew it only if they have no later epoch.

**Tests.** `TestO6...`, in `test` and `internal/testing/sim`.

**Cost.** If a follower dies just as the primary is frozen, its drop comes up to 1.6 s later.
