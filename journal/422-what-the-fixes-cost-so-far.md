# 422. What the fixes cost so far

*2027-01-09.* Release 0.3.0 (39cf0818) was timed against e274c5cf. A second series timed the newest 91 commits by themselves. Later ones than 85bc3723 were not timed.

**The costs that [398](398-what-the-later-fixes-cost.md) found remain.** Small files are read at a little under half the rate, and saves flat out are over a fifth fewer.
A stream's first read was also about a tenth slower in the quiet runs, where 398 saw 3%. One writer showed no cost.

**The newest fixes add 10 ms to a command that goes through no mount.** Nearly all their other medians are worse too, by 2 to 16%, and by 20 and 23% on deep paths. These runs cannot tell that from the host's noise.

## Method

The commits ran in turn, the older first, four times each, with no warm-up. Each series had a new virtual machine of 32 cores (AMD EPYC), on a shared host. Every answer was checked, and none was wrong.
The cases are those of 398, but its script was written anew, with 800 calls of each kind and 60 opens of the log. `twinfs ls` ran 30 times. Runs are in order.

## Against 0.3.0

| | 0.3.0 | e274c5cf | medians, new over old |
|---|---|---|--:|
| processors waited for the host, s | 22, 60, 25, 319 | 13, 3, 634, 137 |  |
| small file, trips: near | 1.36, 1.41, 1.35, 1.79 | 1.34, 1.37, 2.48, 1.43 | 1.01 |
| far | 1.32, 1.38, 1.28, 1.71 | 1.30, 1.29, 2.40, 1.37 | 0.99 |
| centre | 1.85, 1.95, 1.85, 3.27 | 1.88, 1.85, 2.78, 1.91 | 1.00 |
| 256 KiB: near | 2.92, 2.97, 2.85, 4.68 | 2.85, 2.78, 4.22, 2.85 | 0.97 |
| far | 1.93, 1.86, 1.75, 3.53 | 1.77, 1.71, 2.77, 1.78 | 0.94 |
| centre | 2.89, 2.94, 2.80, 4.83 | 2.80, 2.68, 4.18, 2.83 | 0.97 |
| 2 MiB: near | 4.51, 4.03, 3.69, 8.25 | 3.72, 3.68, 6.62, 3.84 | 0.89 |
| far | 3.81, 2.84, 2.54, 4.25 | 2.65, 2.58, 5.03, 2.93 | 0.84 |
| centre | 4.70, 3.88, 3.60, 4.96 | 3.66, 3.53, 5.41, 4.04 | 0.90 |
| flat out, files a second: own directories | 14,400, 14,103, 15,059, 6,522 | 11,367, 11,994, 2,302, 10,853 | 0.78 |
| shared | 10,621, 10,417, 11,763, 6,612 | 9,340, 9,548, 2,416, 6,928 | 0.77 |
| stream, MB/s: write | 620, 518, 632, 553 | 623, 616, 213, 457 | 0.91 |
| first read | 1,165, 1,049, 1,150, 1,098 | 1,026, 1,017, 320, 826 | 0.82 |
| again by 4 KiB | 132, 108, 136, 106 | 129, 130, 46, 105 | 0.97 |
| small files read a second: first | 1,310, 1,194, 1,274, 1,144 | 593, 588, 280, 460 | 0.42 |
| again | 2,236, 1,818, 2,171, 1,507 | 933, 943, 293, 861 | 0.45 |
| a file that is being written, ms: at Northgate | 0.26, 0.23, 0.25, 0.24 | 28.7, 21.7, 46.6, 24.5 | 109 |
| at Southmere | 0.17, 0.25, 0.27, 0.27 | 39.4, 38.9, 58.3, 38.3 | 151 |
| two names, µs: `stat` | 598, 617, 729, 878 | 1,579, 1,339, 2,749, 1,160 | 2.17 |
| whole read | 1,503, 1,504, 1,738, 2,198 | 3,071, 2,588, 3,878, 2,360 | 1.75 |
| nine names, µs: `stat` | 307, 210, 235, 314 | 1,197, 1,310, 6,546, 1,322 | 4.86 |
| whole read | 466, 457, 713, 720 | 1,789, 1,370, 9,887, 1,295 | 2.68 |
| the whole run, s | 80, 80, 78, 89 | 89, 88, 138, 94 | 1.14 |

**The host starved the last run of 0.3.0 and the third of e274c5cf, and somewhat its fourth.** So the medians overstate some costs. In shared directories the quiet runs are 11% apart, and in own ones 19%.

The rows for two names are spoilt. They were timed just after the log, which was in the same directory, and are slow in both builds. The second series moved the log and waited 4 s.

## The newest fixes alone

| | 672658a4 | 85bc3723 | medians, new over old |
|---|---|---|--:|
| processors waited for the host, s | 15, 43, 27, 3 | 61, 23, 6, 91 |  |
| flat out, files a second: own directories | 10,544, 10,498, 10,042, 11,992 | 10,080, 9,853, 11,387, 8,742 | 0.95 |
| shared | 9,004, 8,896, 10,060, 10,040 | 8,176, 9,347, 9,469, 7,208 | 0.92 |
| stream, MB/s: write | 612, 633, 653, 628 | 590, 613, 654, 563 | 0.95 |
| first read | 1,003, 1,055, 1,121, 1,083 | 1,029, 1,062, 1,088, 924 | 0.98 |
| again by 4 KiB | 109, 142, 152, 141 | 126, 107, 147, 119 | 0.87 |
| small files read a second: first | 612, 686, 626, 696 | 593, 593, 671, 557 | 0.90 |
| again | 922, 1,159, 1,208, 1,305 | 863, 1,020, 1,274, 960 | 0.84 |
| `twinfs ls` with no mount, ms | 46.1, 45.6, 39.8, 46.6 | 58.8, 54.5, 53.0, 57.2 | 1.22 |
| a file that is being written, ms: at Northgate | 22.1, 22.3, 22.2, 24.4 | 20.5, 21.5, 25.0, 26.5 | 1.04 |
| at Southmere | 38.4, 38.0, 37.3, 38.3 | 38.9, 38.3, 39.2, 39.9 | 1.02 |
| two names, µs: `stat` | 275, 226, 241, 266 | 272, 233, 295, 325 | 1.12 |
| whole read | 772, 578, 700, 706 | 767, 608, 586, 898 | 0.98 |
| nine names, µs: `stat` | 1,603, 1,177, 1,061, 1,255 | 1,706, 1,542, 1,361, 1,457 | 1.23 |
| whole read | 2,110, 1,501, 1,611, 1,541 | 2,400, 1,816, 1,639, 1,955 | 1.20 |
| the whole run, s | 74, 71, 71, 71 | 75, 74, 71, 75 | 1.05 |

The newer build had the two most starved runs. Of each build's quietest run, the newer saved 5 and 6% fewer files, read 4 and 2% fewer, and took 11 and 8% longer over a `stat`.
A deep `stat` and a deep read were slower in all four pairs, so that cost may be real. Its cause was not traced.

## Not timed

Most of what the newest fixes change: removals in a project with a trash, saves and removals in an outage, repair's rests, pacing, restores, snapshots, `ftruncate`, a small cache's read-ahead, and crowds of clients.
Nor were the gateways, `twinfs cp`, pauses at a fault, any p99, write-behind, locks, mounts without the kernel's checks, or programs such as `rsync` and Python.
