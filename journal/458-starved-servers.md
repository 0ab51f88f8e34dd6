# 458. Starved servers

*2027-01-10.*

**Problem.** On 41 machines, a primary whose host stole half its time made 7,600 saves a second, where a quieter one made 27,500. It kept the lease for minutes.
In the lab, one far follower that was stopped for 30% of the time, 10 ms at once, took one writer's p99 to 49 ms, for a p50 of 17.
[The rule for limpers](218-limping-servers.md) sees only lags of 100 ms, and stands back when a server says that it is overloaded, as a starved one soon does.

## The gauge

Load moves with the lease, and theft does not. So each server gossips the share of its time that its machine withholds (`base/starvation`). It is the greatest of three, smoothed over about 5 s.

| | how | why load does not raise it |
|---|---|---|
| stolen | steal ÷ (steal + busy) of its processors, from `/proc/stat` | it is a ratio |
| taken | what other programs use of its processors, beyond half | its own time is subtracted |
| stopped or throttled | how late it wakes from 40 naps of 4 ms a second | what its own work could have filled is subtracted from each |

- **Not the kernel's run-queue delay.** Of two servers on one crowded machine, the busy one waits more, and that is always the primary. By others' use, the primary always looks the quieter. This was reasoned.
- **A quota that the server uses up by itself counts as load,** since the next primary would meet its own. So a primary with a smaller quota than the others keeps the lease.
- The naps see less than is lost, as a stop that ends within one is missed. By arithmetic, 30% reads as 0.25 and 60% as 0.49. The lab gave 0.26 and 0.55.

## The rules

All are in `replication/starve.go`. Each needs a server that loses under a third as much, so a grid that is starved throughout stays as it is. A server of protocol 7 says nothing, and counts as neither.

- **From 0.35, for 5 s, a primary hands over:** to its standby if that is quiet enough, and otherwise across the link. It then gossips for ten minutes that it has done so, and no other does meanwhile. A restart forgets that.
  The sequencer need not be busy, since a primary's stops lengthen every save at any load.
- **From 0.15, for 5 s, a follower limps,** if all three others are that quiet, all four are in sync and the witness is heard. The old rules then drop it, and bring it back at once when it is needed.
- **A starved candidate bids last.**

**A mistake.** At first a follower stayed out only while it lost three times what another did. In the lab the others rose to 0.13, beside its 0.26, and it came back. It now stays out until it is within one and a half times the quietest.

## Measured

`twinfs-test bench slow --size 4KiB --own --after 20s`, through mounts at a centre, at 9 ms, with disks in memory. Each grid had its own cores of a quiet machine. Three runs of each build, in turn. Every byte was read back.

| | before | after | goal |
|---|---|---|---|
| **The primary, `--stolen 0.6`;** six cores, 1,500 files a second | | | |
| another server leads after, s | never in 30 | **11.4, 12.5, 11.4** | 20 |
| healthy p50; p99, ms | 24; 68, 21; 37, 20; 37 | 20; 36, 21; 34, 20; 36 | |
| p50; p99 from 20 s on | 32; 114, 28; 112, 27; 88 | 20; 81, 21; 76, 20; 76 | |
| ... p99 of its last second | 76, 60, 92 | 26, 30, 32 | |
| **A far follower, `--stolen 0.3`;** four cores, one writer | | | |
| healthy p99, ms | 25.7, 18.8, 18.3 | 18.1, 18.4, 18.4 | |
| p99 from 20 s on | 55.6, 63.2, 49.1 | **18.4, 19.5, 19.1** | 1.3 times the healthy |

With the new build, the primary's p99 is that of the job's first second, 115 to 124 ms against 58 to 66 when healthy. The grid had been idle since the hand-over, so its caches were probably cold.

**Not shown.** Only stops were inflicted. Steal, other programs and throttling are tested as arithmetic, on no real machine. Nor was the primary flat out. A busy process's own work is subtracted from its naps, so stops alone would then read lower.
On a host that was itself busy, one run handed over after 12.5 s, but the old primary stayed in sync, since the others lost 0.26 too. p99 was then 154 ms, against 91 with the old build in the next run.
