# 321. The speed of 0.3.0

*2027-01-09.* Release 0.2.0, the code of 0.3.0 (2346cb3f), e7607eb and CephFS 16.2 ran in that order, three times over, on one machine of 32 cores and an emulated link of real packets.
The host was shared, and hardest on 0.3.0: processors waited 67, 112 and 27 s in its runs, and 4 to 28 s in the others'.

| | 0.3.0 | 0.2.0 | e7607eb | CephFS | goal |
|---|---|---|---|---|--:|
| small file, trips: near | 1.35, 1.32, 1.34 | 1.32, 1.34, 1.35 | 3.89, 3.83, 3.85 | 1.82, 1.77, 1.84 | 1.25 |
| far | 1.32, 1.31, 1.30 | 1.31, 1.30, 1.33 | 6.02, 5.96, 5.94 | 3.83, 3.85, 3.93 | 1.25 |
| centre | 1.85, 1.86, 1.87 | 2.32, 2.39, 2.39 | 10.01, 10.06, 10.08 | 3.87, 3.88, 3.93 | 1.8 |
| 256 KiB: near | 2.92, 2.88, 2.90 | 3.34, 2.89, 2.87 | 4.21, 4.28, 4.33 | 1.93, 1.95, 2.01 | 1.7 |
| far | 1.84, 1.83, 1.86 | 1.84, 1.82, 1.82 | 6.23, 6.28, 6.41 | 3.98, 4.05, 4.11 | 1.6 |
| centre | 2.94, 2.92, 2.95 | 5.49, 5.05, 5.07 | 10.50, 10.58, 10.72 | 3.96, 4.09, 4.14 | 2.6 |
| 2 MiB: near | 3.86, 3.83, 3.80 | 4.61, 3.91, 3.95 | 5.18, 5.15, 5.27 | 3.05, 3.20, 3.47 | 2.9 |
| far | 2.75, 2.71, 2.69 | 5.24, 3.87, 3.85 | 7.47, 7.12, 7.49 | 5.51, 5.51, 5.70 | 2.6 |
| centre | 3.74, 3.82, 3.67 | 7.84, 6.91, 6.97 | 12.18, 12.05, 12.27 | 5.42, 5.53, 5.65 | 3.8 |
| `cp -a`, trips a file | 4.54, 4.65, 4.59 | 7.08, 7.10, 7.31 | | 1.89, 1.97, 1.95 | 4.3 |
| `tar x` | 4.52, 4.61, 4.56 | 6.68, 6.70, 6.83 | | 1.97, 1.99, 1.96 | 4.3 |
| `rsync -a` | 9.69, 9.91, 9.85 | 23.72, 23.77, 24.21 | | 4.04, 4.14, 4.14 | 10 |
| `rm -rf` | 2.18, 2.25, 2.21 | 4.04, 4.11, 4.15 | | 4.93, 4.92, 4.96 | 2.1 |
| flat out, own directories | 14,064, 13,972, 14,751 | 6,273, 8,721, 9,038 | 2,634, 2,601, 2,551 | 2,293, 2,184, 2,155 | 45,000 |
| shared | 10,784, 10,081, 12,023 | 4,054, 4,594, 3,803 | 5,682, 5,664, 5,098 | 1,259, 1,274, 1,186 | 25,000 |
| the number, own directories | 4,000, 2,000, 2,000 | | | | 30,000 |
| shared | 2,000, 2,000, under 2,000 | | | | 15,000 |
| stream, MB/s: write | 617, 593, 623 | 254, 611, 582 | | 277, 255, 245 | 1,500 |
| first read | 958, 1,033, 1,038 | 629, 646, 846 | | 260, 184, 175 | 2,000 |
| again by 4 KiB, times local | 34, 37, 26 | 42, 76, 49 | | 1.1, 1.0, 1.1 | 1.2 |
| small files read a second: first | 1,235, 1,141, 1,238 | 407, 416, 413 | 9, 9, 9 | 52, 49, 48 | 1,500 |
| again | 1,894, 1,837, 2,032 | 1,373, 1,367, 1,141 | 9, 9, 9 | 127, 120, 119 | 2,500 |
| Python: first, s | 1.08, 1.12, 1.08 | 2.70, 2.71, 2.79 | | 7.15, 7.47, 7.07 | 1 |
| again, times local | 4.3, 5.3, 3.8 | 6.2, 7.9, 8.6 | | 16.2, 14.7, 10.8 | 2.5 |
| `ls -lR`: first, s | 1.74, 1.77, 1.75 | 2.63, 3.41, 3.54 | | 7.39, 7.50, 7.58 | 1 |
| again, times local | 55, 68, 82 | 178, 153, 159 | | 265, 216, 202 | 50 |

**Only `rsync` meets its goal in every run,** and 2 MiB from a centre in two. CephFS is ahead at 256 KiB and 2 MiB beside the primary, in small reads of a file that has been read, and in `cp`, `tar` and `rsync`, whose files it has not yet made safe.
The floors are in [300](300-floors-under-one-writer.md), [296](296-what-holds-a-stream-back.md), [304](304-polling-kept-the-mount-from-its-caller.md) and [307](307-the-start-of-a-burst.md).

**The number did not improve, and may have fallen.** Each rate was held for 8 s. In own directories p99 was 28, 21 and 20 ms at 2,000 a second; 22, 95 and 140 at 4,000; and 116 in the one run at 6,000.
In shared ones it was 34, 34 and 53 ms at 2,000, and 143, 110 and 103 at 4,000. Release 0.2.0 had reached a median of 4,000 and 2,000, on another day and on the lab's link. The host's share in the difference is not known.

**Not measured,** for want of time: the number of the other three, and e7607eb's stream, Python and `ls`. Its tools had not finished after 85 s in any run.
