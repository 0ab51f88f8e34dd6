# 60. Two hundred stores on one machine

*2027-01-04.*

`twinfs up --stores 100` idled at 2.5 cores, and saved files of up to 1 MiB at as little as 53% of the rate with 3 stores a site.
All figures are from 8 cores of a busy machine.

## Idle

The stores used 2.0 cores, and now use 0.5. Each had several clocks of 100 or 200 ms: the watch on other stores, the pacer's
watch, Pebble's scheduler, the list of damage, and the count of processors. Each connection had two more. Now they stop while
there is nothing to watch, and those that must go on share two moments in each second (`wait.Lull`).

The 8 GiB that we had reported counted the binary once for each process. The stores' proportional share was 2.3 GiB.

## Under load

**The guess was the shared disk.** On tmpfs the ratio was little better, and with pacing off it was the same. But each file cost
nearly twice the context switches, and four times the page faults. A store with a sliver of the load wakes a spare
thread at every step, and touches 96 MiB of fresh memory before its first collection.

| files of up to 1 MiB a second, in two runs of 5 s | first | second |
|---|--:|--:|
| 100 stores a site, as it was | 1,140 | 1,430 |
| from one processor, not four | 1,390 | 1,730 |
| from two | 1,280 | 1,700 |
| from one, with 24 MiB of garbage (kept) | 1,710 | 1,860 |
| that, and writing to four stores, not eight | 1,940 | 1,850 |
| 3 stores a site | 1,850 | 1,860 |

A store takes those settings only if the configuration puts more than 16 on its machine. Alone on one, it keeps the spare
threads that cover its waits for the disk. The narrower window would have changed real grids too, for a gain within the noise.

First runs often had a p99 of a second. About 6 s after the start, every store connects to its eight partners, which may be why.
They now do so about a second apart.
