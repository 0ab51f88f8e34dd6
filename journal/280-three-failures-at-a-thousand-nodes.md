# 280. The three failures at a thousand nodes

*2027-01-08.*

## The question
Do 1,005 nodes fit on one machine as processes, and what fails there in the burst, the storm and the return? The return has never passed above a few dozen nodes.
The run needs all of an idle machine of 32 cores.

## On one machine
- With 205 nodes the return now passes: 151,200 saves, none failed, the longest took 0.95 s, the site caught up in 32 s, and 50,197 calls had no violation. At f8ca3204 it had failed.
- **1,005 nodes do not fit.** They took 50 GiB, the emulated link ran out of its 20,000 descriptors, up to 3,850 threads were runnable, and 85% of the time went to the kernel.
  73,826 of the burst's 201,600 saves failed. All that were confirmed were read back.

## The question for separate machines
Do the three failures pass at 1,005 nodes when each has enough processor, and when power is really cut? The smallest grid that can say has 25 machines:
four metadata servers, eight with 50 stores each, twelve with 50 mounts each, all of 8 cores, and the witness.

## On separate machines, at 7a3bd9de
`test/scale/machine.sh` ran each machine's part. All 600 mounts were at a centre, 9 ms from each site, and half preferred each. The network was tunnels in user space, and the hosts stole up to 28% of a machine's time.
A site was cut off, and lost power a second later. Each was run once, on one grid, in this order.

| | saved | failed | longest save | calls judged | violations |
|---|--:|--:|--:|--:|--:|
| a burst at 10,000 a second, and the primary's site dies | 201,600 | 0 | 2.9 s | 17,890 | 0 |
| that site returns under 2,000 saves a second, lacking 306,000 files | 158,400 | 0 | **21.8 s** | 29,372 | 0 |
| a storm on 1 Gbit/s that queues each machine apart, and the primary's site dies | 600 of 4 to 32 MiB | 0 | a bystander's 2.0 s | 18,478 | 0 |

Every confirmed file was then read back from the site that had returned, alone. There was no failover but the two that the faults caused.
With one writer on each, 60 mounts saved 1,800 files a second and 600 saved 9,260, on the same 400 stores: 51% of linear. The primary's machine was 80% busy.

**The return starved live saves for about 25 s.** Their p99 over the 80 s was 4.5 to 6.8 s by machine, against 0.18 before. Copying began at 350 files a second and reached 12,000, and 104 times a store fell silent.
Afterwards each machine of stores had over 31,000 connections. Each batch of repair went to one store and came from all, so every store had dialled every far store. Now a batch is split into cohorts, and a store copies from about 24.
That the handshakes caused the stall is inferred from those counts, and from its ending by itself.

## The return again, at d809229b
The question: do cohorts, and [a throttle that watches repair's own batches](262-repair-watches-its-own-batches.md), end that stall? It does not show at 205 nodes, so the same machines are needed.

| one run each | before | after |
|---|--:|--:|
| files to copy | 306,000 | 274,000 |
| from the site's start until they were copied, s | over 76 | 34 at most |
| live saves: p99 over 80 s, by machine, ms | 4,500 to 6,800 | 254 to 273 |
| ... the longest, s | 21.8 | 0.9 |
| connections on a machine of 50 stores | 34,700 | 5,400, but a minute later, when idle ones were closing |

With no fault, the same load had a p99 of 135 to 201 ms, over its first 15 s. Copying took only a third of the 80 s, so its own p99 is higher than the table's. None of 158,400 saves failed, and 41,318 calls had no violation.
The burst was repeated too: no failure, and 2.7 s at most. This time the job's files were not read back. The two changes were not timed apart.
