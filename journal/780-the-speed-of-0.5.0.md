# 780. The speed of 0.5.0

*2027-01-10.* The baseline e7607eb, release 0.4.0 (89a242ee), the code of 0.5.0 (60ddbcd3) and CephFS ran in that order, three times over, each on a new grid. [The manual](../docs/benchmarks.md#beside-cephfs) has the command and the conditions:
an ordinary user, at a centre, with Linux's default TCP. The machine had 32 idle cores, and its host stole at most 2% of the time. No call failed, and every answer was right.

| | 0.5.0 | 0.4.0 | e7607eb | CephFS 16.2 |
|---|--:|--:|--:|--:|
| one writer, p50 in ms: a small file, near | 13.0; 12.7; 13.0 | 12.6; 12.9; 12.0 | 33.6; 35.6; 36.3 | 16.6; 15.5; 16.8 |
| ... far | 12.3; 12.6; 12.8 | 12.6; 12.8; 11.7 | 53.5; 54.9; 54.0 | 35.0; 34.5; 35.2 |
| ... at the centre | 17.9; 17.2; 17.7 | 17.1; 17.6; 16.6 | 102; 101; 99.8 | 35.8; 34.9; 35.3 |
| ... 256 KiB, near | 28.0; 27.8; 28.8 | 26.8; 26.4; 25.9 | 55.3; 46.4; 55.4 | 16.7; 16.9; 18.1 |
| ... far | 15.9; 16.1; 16.6 | 24.7; 17.2; 16.3 | 72.6; 92.5; 65.2 | 36.2; 35.9; 36.0 |
| ... at the centre | 27.0; 27.1; 27.4 | 25.2; 26.0; 25.1 | 146; 150; 122 | 35.7; 35.3; 36.2 |
| ... 2 MiB, near | 35.0; 34.5; 36.0 | 41.5; 47.1; 55.1 | 58.3; 54.9; 133 | 26.6; 24.9; 26.8 |
| ... far | 23.5; 23.6; 25.3 | 27.2; 30.0; 28.0 | 151; 154; 152 | 43.4; 45.9; 45.7 |
| ... at the centre | 33.4; 33.2; 34.1 | 40.5; 38.7; 36.3 | 181; 182; 178 | 44.2; 43.4; 44.9 |
| one save in each half second, p50 in ms: a small file | 27.3; 27.6; 28.1 | 27.9; 33.4; 27.9 | 100; 120; 101 | 37.3; 36.6; 44.4 |
| ... 256 KiB | 28.2; 28.3; 28.5 | 101; 99.1; 99.5 | 176; 160; 178 | 64.3; 73.6; 73.7 |
| ms a file: `cp -a` | 37.5; 38.5; 39.0 | 38.2; 38.2; 36.8 |  | 15.2; 14.8; 15.4 |
| ... `tar x` | 35.7; 35.5; 36.1 | 36.0; 35.6; 34.0 |  | 13.6; 14.0; 13.8 |
| ... `rsync -a` | 87.0; 87.8; 89.3 | 88.6; 87.2; 85.9 |  | 36.3; 37.0; 35.7 |
| ... `rm -rf` | 21.2; 21.2; 21.3 | 21.1; 21.3; 20.7 |  | 18.0; 18.5; 17.7 |
| 1,024 writers, small files a second: own directories | 12,068; 12,374; 9,478 | 11,625; 12,006; 10,682 | 1,886; 1,877; 1,913 | 1,938; 1,920; 2,112 |
| ... their p99, ms | 230; 192; 303 | 170; 180; 215 | 582; 604; 576 | 758; 810; 672 |
| ... shared directories | 7,793; 8,403; 8,776 | 8,441; 8,919; 8,028 | 4,297; 4,205; 4,564 | 1,119; 1,289; 1,153 |
| ... their p99, ms | 311; 287; 256 | 191; 186; 208 | 510; 555; 467 | 3,088; 2,759; 3,014 |
| one stream of 512 MiB, MB/s: written | 496; 512; 479 | 290; 288; 292 | 276; 272; 273 | 237; 222; 241 |
| ... first read | 728; 713; 698 | 552; 534; 564 | 272; 272; 268 | 237; 244; 254 |
| 64 MiB of it again, by 4 KiB, ms | 496; 532; 678 | 507; 651; 471 | 809; 865; 842 | 29.2; 32.4; 22.2 |
| files of 27 MiB, p50 in ms: saved | 235; 98.7; 316 | 164; 201; 198 | 262; 264; 264 | 250; 256; 239 |
| ... read through another mount | 127; 128; 136 | 169; 104; 167 | 176; 178; 177 | 306; 285; 393 |
| one reader, small files a second: first | 479; 591; 466 | 506; 464; 600 |  | 41.6; 42.0; 40.5 |
| ... again | 1,128; 1,032; 961 | 1,218; 1,029; 1,118 |  | 534; 552; 519 |
| Python starts, ms: first | 1,281; 1,332; 1,319 | 1,388; 1,465; 1,389 |  | 7,261; 7,408; 7,346 |
| ... again | 620; 661; 693 | 640; 699; 671 |  | 1,573; 1,619; 1,662 |
| `ls -lR` of its library, ms: first | 2,253; 2,124; 2,388 | 2,392; 2,571; 2,481 |  | 7,623; 7,808; 7,423 |
| ... again | 1,532; 1,606; 2,736 | 2,306; 2,222; 1,801 |  | 4,455; 4,418; 4,413 |

The baseline's tools, small reads, Python and `ls` were left out for want of time. [It reads nine small files a second](321-the-speed-of-0.3.0.md).

## What the runs say

**Quicker than 0.4.0:** a stream is written 1.7 times as fast, and read 1.3 times. A save of 256 KiB after a pause takes 28 ms for 100, and one of 2 MiB a sixth to a quarter less.
Small files, tools and the rates flat out are as they were.

**Slower than 0.4.0.** None of these was profiled.

- The p99 of 1,024 writers in shared directories is 256 to 311 ms, against 187 to 209, at the same rate. In their own directories the median is 230 against 180, and the ranges overlap. [601](601-single-changes-on-idle-cores.md) traced such a tail to the share of inline saves.
- 256 KiB takes 1 to 2 ms longer beside the primary and at a centre.
- **27 MiB is erratic:** 99 to 316 ms, against 164 to 201. The worst run is behind the baseline and CephFS too. [781](781-a-lone-writer-and-cold-lanes.md) met it both before and after its change.

**Behind CephFS:** 256 KiB and 2 MiB beside the primary; reading a file again by 4 KiB, by 18 times; and `cp`, `tar`, `rsync` and `rm`, whose changes CephFS has not yet made safe.
In [321](321-the-speed-of-0.3.0.md) `rm` was ahead, on another tree.

## How it ran

- The comparison used to run as root with tuned TCP, from programs outside the repository. `twinfs-test figures` runs on any mounts, but its tools and its clearing up take too long for twelve runs. So `test/measure/compare.py` calls `twinfs-test bench` with smaller loads.
  Its figures cannot be set beside 321's.
- 0.5.0's `twinfs-test` made the load for all four. The network's process ran at `nice -20`, and 80 GiB of memory were touched once beforehand, so that no system paid for the machine's first use of it.
- twinfs had two metadata servers and three stores at each site, and every timed mount had a centre's credential. Its processes were root's, so 0.5.0 could take BBR and wide buffers, as the packages allow its servers.
- CephFS was Debian's 16.2.15 in stretch mode. Each site had two monitors, two OSDs on sparse files with the settings for flash, and a metadata server, of which the near one was active and the other replayed its journal. A fifth monitor was at the witness.
  Every primary OSD was near, and clients read from the nearest copy. Authentication, debug logs and the tracking of operations were off. The metadata cache had 16 GiB, and `mds_tick_interval` was 0.1 s. Each ceph-fuse could cache 2 GiB and a million inodes.
- CUBIC was not run, since the machine allows only Reno and BBR in a namespace. No packet was lost.

## Single runs on busier hosts

The first four columns were the trial, with 2 to 6% stolen. Its rows for 2 MiB [showed a fault](781-a-lone-writer-and-cold-lanes.md), which was mended. The last two have tuned TCP, with 12% stolen from twinfs and 6% from CephFS.

| | default: c5d9d56f | 0.4.0 | e7607eb | CephFS | tuned: bfc40894 | CephFS |
|---|--:|--:|--:|--:|--:|--:|
| one writer, p50 in ms: a small file, near | 13.1 | 12.8 | 37.1 | 16.4 | 13.8 | 23.7 |
| ... far | 13.1 | 12.5 | 55.4 | 34.4 | 13.4 | 40.3 |
| ... at the centre | 17.6 | 17.4 | 103 | 34.4 | 17.9 | 38.5 |
| ... 256 KiB, near | 29.7 | 27.9 | 58.8 | 16.6 | 29.3 | 20.4 |
| ... far | 17.7 | 25.8 | 77.2 | 36.5 | 20.4 | 41.5 |
| ... at the centre | 28.5 | 26.4 | 144 | 37.9 | 29.9 | 44.2 |
| ... 2 MiB, near | 124 | 48.2 | 141 | 26.7 | 44.9 | 31.7 |
| ... far | 75.4 | 30.7 | 157 | 46.8 | 34.5 | 54.9 |
| ... at the centre | 118 | 40.5 | 186 | 43.9 | 42.7 | 56.2 |
| one save in each half second, p50 in ms: a small file | 28.0 | 27.6 | 106 | 38.2 | 30.8 | 37.7 |
| ... 256 KiB | 29.6 | 100 | 182 | 65.1 | 30.4 | 42.1 |
| ms a file: `cp -a` | 38.5 | 38.4 |  | 14.9 |  |  |
| ... `tar x` | 35.9 | 36.0 |  | 14.1 |  |  |
| ... `rsync -a` | 89.2 | 88.0 |  | 37.0 |  |  |
| ... `rm -rf` | 21.2 | 21.4 |  | 18.4 |  |  |
| 1,024 writers, small files a second: own directories | 6,609 | 7,633 | 1,626 | 1,449 | 8,102 | 835 |
| ... their p99, ms | 432 | 292 | 740 | 1,169 | 231 | 2,027 |
| ... shared directories | 7,074 | 5,558 | 3,321 | 846 | 5,893 | 525 |
| ... their p99, ms | 239 | 311 | 674 | 4,056 | 307 | 5,998 |
| one stream of 512 MiB, MB/s: written | 526 | 284 | 260 | 218 | 474 | 204 |
| ... first read | 695 | 561 | 263 | 234 | 735 | 321 |
| 64 MiB of it again, by 4 KiB, ms | 455 | 459 | 978 | 30.2 | 598 | 33.4 |
| files of 27 MiB, p50 in ms: saved |  |  |  |  | 108 | 251 |
| ... read through another mount |  |  |  |  | 87.0 | 353 |
| one reader, small files a second: first | 599 | 472 |  | 42.1 |  |  |
| ... again | 1,084 | 1,107 |  | 514 |  |  |
| Python starts, ms: first | 1,431 | 1,396 |  | 7,314 |  |  |
| ... again | 694 | 729 |  | 1,564 |  |  |
| `ls -lR` of its library, ms: first | 2,362 | 2,505 |  | 7,636 |  |  |
| ... again | 1,651 | 1,679 |  | 4,528 |  |  |

## Pauses

`twinfs-test bench failover` ran five trials of each fault, on four labs at once. Cells are the median / worst, in seconds. No call failed.

| fault | 0.5.0: write | read | 6177273a: write | read | 0.4.0: write | read |
|---|---|---|---|---|---|---|
| primary killed | 1.83 / 1.98 | 1.83 / 1.96 | 1.92 / 1.99 | 1.89 / 1.99 | 1.80 / 1.85 | 1.81 / 1.88 |
| primary paused | 1.86 / 1.95 | 1.88 / 1.97 | 1.91 / 1.93 | 1.92 / 1.95 | 1.87 / 1.96 | 1.88 / 1.99 |
| follower killed | 1.59 / 1.63 | 1.58 / 1.64 | 1.57 / 1.67 | 1.57 / 1.68 | 1.63 / 1.63 | 1.63 / 1.63 |
| follower paused | 1.61 / 1.66 | 1.63 / 1.66 | 1.61 / 1.62 | 1.61 / 1.63 | 1.63 / 1.67 | 1.64 / 2.64 |
| store killed | 0.12 / 0.13 | 0.11 / 0.12 | 0.07 / 0.14 | 0.07 / 0.11 | 0.07 / 0.12 | 0.07 / 0.11 |
| store paused | 0.12 / 1.18 | 0.11 / 0.77 | 0.12 / 0.63 | 0.10 / 0.63 | 1.52 / 1.54 | 0.77 / 0.77 |
| witness killed | 0.03 / 0.03 | 0.04 / 0.04 | 0.03 / 0.03 | 0.03 / 0.03 | 0.03 / 0.03 | 0.03 / 0.03 |
| lease holder's site killed | 1.98 / 2.11 | 1.98 / 2.18 | 1.94 / 2.07 | 1.95 / 2.13 | 1.91 / 2.01 | 1.94 / 1.98 |
| other site killed | 1.72 / 1.75 | 0.83 / 0.86 | 1.71 / 1.73 | 1.66 / 1.72 | 1.71 / 1.75 | 0.85 / 1.76 |
| link cut | 1.65 / 1.69 | 2.01 / 3.57 | 1.66 / 1.68 | 2.01 / 3.63 | 1.68 / 1.71 | 2.01 / 3.61 |
| lease holder's site cut off | 2.03 / 2.08 | 2.51 / 2.51 | 2.05 / 2.10 | 2.50 / 2.51 | 1.99 / 2.08 | 2.51 / 2.51 |
| switchover | 0.40 / 0.42 | 0.42 / **2.02** | 0.22 / 0.40 | 0.38 / **2.02** | 0.40 / 0.41 | 0.38 / 0.42 |

The manual used to give much shorter pauses for reads, from ef0009d: 0.59 s at the primary's death, none at a cut link, and 0.10 at a switchover. That was first taken for a loss in this release, but 0.4.0 has it too.
[The read of 2 s in a switchover](bugs/X5001-a-read-waits-two-seconds-in-a-switchover.md) came in both sets of five trials of this release, and not in 0.4.0's.

## The manual's other figures

The immutable trees, the storms and the catch-ups are single runs of 6177273a, on an idle machine with nothing stolen. These ran on the release's code too:

| | 6177273a | 0.5.0 |
|---|--:|--:|
| the primary alone, saves a second | 81,648 | 83,555; 83,592; 81,540 |
| p50 / p99, ms, at 2,000 a second | 19.2 / 63 | 19.2 / 53; 19.4 / 55 |
| ... 4,000 | 20.8 / 56 | 20.8 / 52; 20.4 / 46 |
| ... 8,000 | 24.1 / 213 | 23.9 / 102; 25.4 / 101 |

With 4% stolen, c5d9d56f's primary made 70,308. Of the manual's two runs beside a slow store, the first is 6177273a's and the second the release's.

The storm's bystander had a p99 of 22, 41, 35 and 36 ms, where de9e172 had medians of 19, 33, 21 and 25, and 50 to 55 with no pacing. The catch-up had a fifth of the million files that it used to have. Neither ran on 0.4.0.

**Not run:** the storm with no pacing, and [the number](321-the-speed-of-0.3.0.md), for which the manual has three steady rates at a centre.
