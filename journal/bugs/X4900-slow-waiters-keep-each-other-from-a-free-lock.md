# X4900. Slow waiters keep each other from a free lock

**How it showed.** Six mounts waited for one `flock`. Each was starved, and ran for 150 ms in every 900. The holder let go, and in 15 s nobody was given the lock.

**Cause.** A place in the [queue](../542-locks-are-queued.md) ended 500 ms after a refusal. A waiter that took longer to ask again went to the back, behind another's place, which would end unused in the same way.
A long path, or a long wait for a turn at the primary, could do the same.

**Fix.** A place that has lapsed bars nobody, but keeps its position for 10 s. So the first in line is given a free lock whenever it asks. One that has come back within 2 s is waited for as long from then on, so that quick waiters do not starve it.
All six then had the lock within 4 s.

**Cost.** If a waiter that has once been slow then leaves or freezes, the lock lies idle for up to 2 s, and not 0.5. Waiters that all take over 10 s to ask again could still bar each other.

**Tests.** `TestX4900SlowWaitersDoNotKeepEachOtherFromAFreeLock`, `TestASlowWaiterHasItsTurnAmongQuickOnes` and `TestAVerySlowWaiterHoldsNobodyUp`.
