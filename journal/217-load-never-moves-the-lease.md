# 217. Load never moves the lease

*2027-01-08.*

## The problem
After a failover every client fills its cache again. The new primary then lost its lease, and it began again ([O14](bugs/O14-failover-under-a-crowd.md), [127](127-a-crowd-and-the-lease.md)).

## What was changed, in order
Each figure is from one run. The steps in one row were not measured apart. *The test* is `TestO14...`. *The small rig* is 1,800 clients of 30 centres on two cores, a tenth of them saving, the grid on two more, and one kill.

| step | what followed |
|---|---|
| The table of callbacks has its own ticker. Clients wait for a slow primary, and list at followers meanwhile. Listings are lean | The test still failed: epoch 7, where it had reached about 10. A client takes 135 callbacks, not 2,000 |
| The turnstile yields every 10 ms, begins at 128 streams, and paces receiving too | The test passed. The small rig had not settled after 30 s, and about 200 saves failed |
| A pool of turns keeps its waiters in heaps | Not timed alone, and already in the row above's rig. The search had been 16% of the primary's time at full size |
| Listings run only in their own readers, which queue at the turnstile. An overloaded server stretches its keep-alives | The small rig settled in 21 s, and 23 saves failed |
| Listings have their own turns. Clients give a server that says it is overloaded longer to answer | It settled in 13 s, and no call failed. The longest save took 6.4 s. This kill came after the caches had filled, and the earlier ones just before |

**Wrong guess.** We took the table's lock for the whole cause. On a starved server one trip through Go's run queue takes most of a lease, and a renewal needs several. And turns bound one account, so thirty centres had hundreds of listings runnable at once.

## Choices
- **A read waits only for a primary that is slow,** which is 100 ms. Always waiting would cost a mount at the far site a round trip for each directory, where a follower beside it answers at once.
  The wait is a request that does nothing, so it ends as any call to a silent server does. The cache needs no channels.
- **Renewals are still sent once a term while none is answered.** With only one in flight, a holder with a slow way back would look dead, and lose what it had buffered. Late answers now count.
- **Any lease that ends after a read began will do.** The proof is at `Cache.Answer`. `TestACacheNeverGivesAnOldAnswer` checks 7,500 such answers, and fails at its second lagging seed if the lease is stretched by a second.
- **A lean listing has callbacks for 64 subdirectories.** Plain files need none of their own, so their attributes and layouts are as usable as before. A program that walks more gets the page again in full, in the background.
  With no delay, a walk of 1,000 in order misses no look-up, and a scattered one at most four. That costs a second listing. Asking for the other callbacks under the first one's seal would spare it, but fails once the listing is 10 to 20 s old. At a centre, a first `ls -l` of 400 subdirectories took 0.46 and 0.51 s before, and 0.43 and 0.44 after; `ls -lR` took 4.8 and 4.6 s.
- **The `bulk` lock stays,** for a crowd that does walk the directory.

## Ten thousand clients
`twinfs-test figures crowd`, on 32 cores, half for the grid. One run of each; the build from before cannot run this experiment. No run had a further failover.

| build | kills | settled after | longest save in each | calls that failed |
|---|--:|---|---|--:|
| the first two steps; saves always inline | 5 | 28 to over 45 s | 7 to 20 s | 2,112 |
| all steps; savers in the readers' processes | 8 | 17 to 21 s | 13 to 18 s | 1,847 |
| all steps; savers on four cores of their own | 10 | 18 to 29 s | 5.4 to 12.6 s | 1 |

The last two differ in the harness alone. Sixteen cores are too few for 10,000 clients to refill, and a starved client takes its servers for silent. With 2,500 clients on the small rig, 30 savers in a process of their own
waited 2.8 s at most and none failed, while those inside the crowd waited 16 s. But the readers then have only twelve cores, which softens the storm.

Steady, the primary used 3.7 to 4.0 cores and 1.6 to 1.7 GiB, with 1,000 saves a second.

## Missed
- **Saves go on after 5 to 13 s, not 3, and one got `EROFS`.** A save queues at the turnstile with everyone's renewals, in both directions.
  [A lane for streams that save](patches/217-a-lane-for-savers.patch) was tried once, with 2,500 clients. More saves got through during the refill, but the longest took 4.2 s against 2.8, so it was not kept.
- **The primary uses nearly 4 cores, not 2.** About half is gRPC's reading and writing, for some 25,000 renewals a second. A longer term for a crowd would cut that, and lengthen the wait for a frozen holder.
- A listing is still repeated if its server is silent for 1.2 s, or up to 4.4 s if it has said that it is overloaded.
