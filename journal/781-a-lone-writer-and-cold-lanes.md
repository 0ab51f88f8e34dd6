# 781. A lone writer, and cold lanes

**Problem.** In the first run of `test/measure/compare.py`, one writer saved 2 MiB in 124, 75 and 118 ms at the primary's site, the other and a centre. Release 0.4.0 took 48, 31 and 40.
That was with Linux's default TCP and packets of 1,500 bytes. The host stole 5% of the time.

**Cause.** Each part of 256 KiB took [a lane](478-lanes.md) that its upload had not yet used, on both hops. With three stores at each site that is 72 connections across the link, and 24 from a centre.
Each began with a window of ten packets, and carried one part now and then. A file waits for its slowest part. After 40 files, `ss -ti` showed BBR's estimates from 17 to 810 Mbit/s.

**Chosen.** An upload's first 4 MiB stay on its own stream, and it then uses a lane for each 2 MiB that it has sent. That stream is on the store's bulk connection, as in 0.4.0, unless that is in use.
So a lone writer's short files all take one warm path, and many writers still spread, an upload to a lane.

## Measured

21a4e864 and this change ran in turn on 32 idle cores, on the network of `test/measure/network default`. The sizes ran in this order on one new grid, 9 to 20 files of each. Every byte was read back.

| one writer's p50, ms | the primary's site: before | after | a centre: before | after |
|---|--:|--:|--:|--:|
| 1 MiB | 73, 75, 75 | **37, 34, 35** | 77, 73, 73 | **33, 34, 34** |
| 2 MiB | 74, 74, 74 | **34, 34, 35** | 76, 75, 75 | **35, 35, 33** |
| 4 MiB | 81, 84, 79 | **43, 44, 44** | 84, 83, 81 | **44, 45, 43** |
| 8 MiB | 81, 86, 86 | 103, 105, 57 | 58, 88, 87 | 57, 108, 111 |
| 27 MiB | **79, 80, 78** | 126, 126, 129 | 290, 290, 104 | 293, 293, 201 |

| at a centre, MB/s | before | after |
|---|--:|--:|
| one stream of 512 MiB | 526, 535, 514 | 546, 552, 515 |
| 4 writers of 2 MiB | 105, 108, 113 | **136, 147, 152** |
| 64 of them | 784, 776, 639 | 716, 672, 639 |
| 16 writers of 16 MiB, for 2 s | 216, 554, 740 | 996, 398, 922 |

**The cost.** The lanes must still warm up, and the first large files now pay for that, where the short ones had. How long that lasts was not measured.
The 290 ms at a centre, in both builds, look like a wait of 200 ms, as for a time-out or for BBR's probe of the round trip. That was not traced.
