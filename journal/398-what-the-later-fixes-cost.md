# 398. What the later fixes cost

*2027-01-09.* Release 0.3.0 (39cf0818) was timed against d3b17f6a. [358](358-what-the-first-fixes-cost.md) had found no cost in the first 72 commits. Later ones than d3b17f6a were not timed.

**These fixes cost a lot on shared mounts.** Small files are read at half the rate, a `stat` takes three or four times as long, and saves flat out are about a quarter fewer in the quiet runs.
Opening a file that another mount is writing takes 14 to 39 ms, where it took 0.2 or 0.3. One writer's save takes a few percent longer. Streams, `twinfs cp` and WebDAV showed no cost.

## Method

The two commits ran in turn, 0.3.0 first, four times each, with no warm-up, on a new virtual machine of 32 cores (AMD EPYC, Linux 6.18). The grids and the first four groups of rows are as in 358. Every answer was checked, and none was wrong.

The last groups are medians, from a script on a grid of `twinfs up --centres 1`:

- An ordinary user at Southmere makes 1,500 calls of each kind on 50 files of 1,000 bytes, a few of which get most calls. Paths have two or nine names below the mount.
- A centre's mount appends to a log every 50 ms, while each site opens it and reads its first line, 100 times.
- `twinfs cp` takes 500 small files, and one of 128 MiB, into one mount and out of the other, three times.
- One WebDAV connection puts new files at Northgate, and another gets them at Southmere.

**The host starved the first two runs of each, and somewhat the third of 0.3.0.** The last pair is the only one in which both were quiet. Runs are in order.

| | 0.3.0 | d3b17f6a | last pair, new over old |
|---|---|---|--:|
| processors waited for the host, s | 323, 317, 57, 2 | 273, 188, 1, 4 | |
| small file, trips: near | 1.45, 1.34, 1.34, 1.34 | 1.52, 1.49, 1.44, 1.39 | 1.04 |
| far | 1.37, 1.28, 1.33, 1.30 | 1.55, 1.46, 1.39, 1.34 | 1.03 |
| centre | 1.93, 1.83, 1.91, 1.84 | 1.98, 2.05, 1.93, 1.87 | 1.02 |
| 256 KiB: near | 3.18, 2.72, 2.96, 2.80 | 3.01, 3.01, 2.97, 2.79 | 1.00 |
| far | 1.99, 1.70, 1.78, 1.73 | 1.98, 1.96, 1.90, 1.75 | 1.01 |
| centre | 2.97, 2.84, 2.86, 2.72 | 2.95, 3.11, 2.92, 2.83 | 1.04 |
| 2 MiB: near | 4.68, 3.74, 3.99, 3.58 | 4.10, 4.15, 4.09, 3.67 | 1.03 |
| far | 4.08, 2.86, 2.74, 2.40 | 2.89, 2.78, 2.82, 2.46 | 1.03 |
| centre | 5.12, 4.10, 3.88, 3.50 | 3.90, 3.89, 3.89, 3.52 | 1.01 |
| flat out, files a second: own directories | 6,999, 5,993, 15,898, 16,640 | 6,344, 7,126, 11,885, 11,918 | **0.72** |
| shared | 5,904, 5,358, 8,739, 11,879 | 5,335, 5,726, 10,016, 9,223 | **0.78** |
| stream, MB/s: write | 247, 307, 637, 722 | 596, 484, 684, 728 | 1.01 |
| first read | 516, 978, 904, 1,091 | 833, 785, 1,076, 1,056 | 0.97 |
| again by 4 KiB | 95, 87, 112, 117 | 117, 81, 133, 134 | 1.15 |
| small files read a second: first | 1,114, 973, 1,011, 1,312 | 566, 516, 547, 658 | **0.50** |
| again | 1,580, 1,193, 1,624, 2,224 | 964, 831, 876, 1,220 | **0.55** |
| two names, µs: `stat` | 140, 225, 136, 114 | 489, 447, 365, 376 | **3.3** |
| open and close | 215, 272, 188, 157 | 738, 653, 464, 452 | **2.9** |
| whole read | 531, 675, 398, 342 | 1,098, 985, 714, 661 | **1.9** |
| nine names, µs: `stat` | 469, 409, 358, 314 | 2,125, 1,780, 1,406, 1,442 | **4.6** |
| open and close | 579, 562, 460, 360 | 2,432, 2,031, 1,522, 1,625 | **4.5** |
| whole read | 1,061, 845, 701, 528 | 2,644, 2,563, 1,787, 1,786 | **3.4** |
| a file that is being written, ms: at Northgate | 0.29, 0.30, 0.25, 0.24 | 25.0, 25.0, 13.9, 14.9 | **62** |
| at Southmere | 0.22, 0.20, 0.13, 0.20 | 38.5, 39.5, 37.6, 36.7 | **184** |
| `twinfs cp`, ms: a tree in | 402, 320, 309, 296 | 354, 339, 305, 292 | 0.99 |
| out | 469, 399, 395, 333 | 468, 275, 311, 238 | 0.71 |
| 128 MiB in | 739, 472, 520, 422 | 638, 476, 436, 428 | 1.01 |
| out | 798, 783, 801, 620 | 902, 672, 612, 642 | 1.04 |
| WebDAV, ms: `PUT` of 4 KiB | 17.0, 15.4, 14.7, 13.8 | 15.8, 15.5, 13.9, 14.3 | 1.03 |
| its `GET` | 2.22, 1.76, 1.72, 1.20 | 1.86, 2.05, 1.30, 1.62 | 1.36 |
| `PUT` of 2 MiB | 43.9, 41.5, 38.0, 37.4 | 39.7, 40.4, 35.7, 38.1 | 1.02 |
| its `GET` | 14.6, 14.4, 11.8, 10.4 | 10.9, 12.2, 10.7, 11.2 | 1.08 |
| the whole run, s | 108, 98, 94, 89 | 116, 114, 106, 104 | 1.17 |

The small `GET`'s medians over all runs are equal. Flat out, the starved runs hide any gap, so that cost rests on the last two pairs.

## Why

[A reader now asks the writers](375-a-reader-asks-the-writers.md), which takes trips. For the rest, the suspect is [the kernel's check of permissions](353-the-kernel-checks-permissions.md), which all the lab's mounts now have.
It was timed alone only on a busy machine, by turns on two mounts of one grid. An ordinary user's `stat` of nine names took 1,091 µs with it, and 295 with `--default-permissions=false`. For two names those were 219 and 144.
Root's took 259 and 193 for nine, so timing as root hides most of the cost.

A series with the check on and off shows that it also explains most of the rest. It cost 44% of first small reads, 25% of rereads, and 17% of saves in own directories.
Those figures are from one series, whose single runs were not kept.

## Not timed

S3, outages, pauses at a fault, any p99, write-behind, locks, restores, and programs such as `rsync` and Python.
