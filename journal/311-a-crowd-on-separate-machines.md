# 311. A crowd on separate machines

*2027-01-08.*

## The questions
On 32 cores, 10,000 clients and their servers starved each other ([217](217-load-never-moves-the-lease.md), [250](250-saves-ahead-of-a-crowd.md)), and so did 1,000 readers and their relays ([249](249-a-relay-that-cannot-read.md)).
1. When each side has its own processors, do ten failovers under that crowd fail any call, or hold a save up for over 3 s?
2. Do 1,000 readers of 200 MiB then finish in 60 s, and draw under 250 MiB from the stores?
3. What does a catch-up cost live saves when it does not share their processors, and when the link queues each machine apart?

The smallest grid that can say has 19 machines: four metadata servers of 8 cores, four of 4 cores with two stores each, the witness, and ten of 8 cores for the clients.
Every path between places took 9 ms, through tunnels in user space. The hosts stole up to two thirds of a machine's time. Each case was run once.

*Before* is 136b19cd. *Patched* adds [a patch](patches/311-a-crowd-on-separate-machines.patch) that **is not in the release**: its packages pass under the race detector, but the whole-grid tests had not run in time.

## Ten failovers
Each client machine ran `twinfs-test bench crowd --caching 1000 --centres 30 --users 40000 --clients 1000 --saving 100 --record FILE`. The primary was killed every 25 s, and started 5 s later.

| | before | patched |
|---|---|---|
| further failovers | 0 | 0 |
| failed calls | 0 | **1,238 saves**, all on one machine |
| longest save after each kill, s | 6.2, 4.5, 5.6, 8.6, 7.4, 7.6, 3.6, 7.8, 8.0 | **28.1, 32.0**, 3.9, 3.8, 3.7, 3.9, 5.3, 4.6, 4.1, 4.0 |
| longest read, s | 9.8 | 53.5; 9.3 after the second kill |
| primary's cores | 2.5, by a profile of 5 s | 5.0, while the crowd was still arriving |
| primary's memory as the crowd arrived, GiB | 2.4 | 2.6 |

The first run's first kill came before the crowd had connected, so only nine count. Profiles were taken during its third.
In the second run one client machine lost twice as much time to its host as it used, and its timers were up to 3 s late. Its clients took the servers for silent, and gave `EROFS` or an unknown outcome, until the third kill.
The other nine failed nothing, and their longest save took 5.8 s. That the patch had no part in those failures is likely, and not shown.

**Why saves stall.** A dump showed about 1,900 streams waiting for the lock of the table of leases, and the sequencer among them. The grid made as few as two saves a second while caches refilled.
The patch brings streams to that lock one at a time, and keeps a crowd's listings to half of the processors. Saves then went on at 650 a second or more through the refill. The two were not timed apart.

**The floor** is the lease of 1.6 s, and about 0.2 s to elect and open. In about half of the failovers whose logs were read, 1.1 s passed between the election and serving. The cause was not found.
Of the memory, 0.7 GiB is the cache of rows, which the crowd does not need, and up to 1 GiB is room for garbage. Nothing was tried for the steady cost.

## A hot file
Each client machine ran a relay, and the patch's `twinfs-test bench readers FILE --credential CENTRE --clients 100`.

| | seconds | MiB that relays fetched | MiB that they served |
|---|---|--:|--:|
| before | no machine had finished after 120 | 719 | 286,288 |
| patched | 64 to 93 on nine machines; the starved one reached no server, and failed | 621 | 185,792, for 180,000 read |

These clients have a cache of 16 MiB, and read ahead by as much. By the code, a slow reader's next blocks are then evicted unread. The patch reads ahead by half of the cache at most.
Both goals are missed. 60 s needs 350 MB/s into and out of each machine, and the slowest managed 225. Each block was still fetched three times, probably since clients leave a late relay, and the next then asks a store. Having it ask the block's keeper first was not tried.

## Catching up
The servers were patched, which does not touch repair. One site was killed, `machine.sh job fill 1 --files 15000 --size 16KiB --workers 64 --dirs 16 --limit 30s` ran on each client machine, and the site was started.
The live load was the same job with `--rate 200 --limit 55s` and no `--files`, on nine machines.

| | files | seconds | files a second | live saves' p50 and p99, ms |
|---|--:|--:|--:|---|
| idle | 149,429 | 7.3 | 20,500 | |
| under 1,800 saves a second | 90,050 | 28.2 | 3,200 | 71 and 182; afterwards 68 and 218 |

No save failed, and the p99 did not rise. But the rate is 16% of the idle one, not half. The throttle compares each 100 ms with the best that it has seen, so noise alone probably holds it near one batch. No other design was tried.

Pacing on a link that queues each machine apart was not run, and is [still not built](262-repair-watches-its-own-batches.md).
