# 358. What the first fixes cost

*2027-01-09.* Release 0.3.0 (39cf0818) was timed against 98a1922b, 72 commits later, which holds the first fixes since the release. Later commits were not timed.

**No slowdown showed in both of two series, but these runs cannot exclude a cost of a few percent.** In the second, a stream's write was 4% slower and first reads of small files 3%.

## Method

The two commits ran in turn, 0.3.0 first, three times each, with no warm-up. Each series had a new virtual machine of 32 cores (AMD EPYC, Linux 6.18, ext4) that ran nothing else, on a shared host.
The grids were the lab's, `twinfs up --mounts 3 --centres 1`, and a trip is 9 ms. [321](321-the-speed-of-0.3.0.md) used a link of real packets, so its figures are not comparable.
One writer, flat out and the four programs each had a new grid, and the stream and small reads shared another. Every case checks what it reads, and none failed.

- One writer: the median of 60 saves.
- Flat out: 1,024 writers of small files at both sites, for 6 s.
- At a centre: the programs on 150 files, one stream of 512 MiB, and one reader of up to 2,000 small files.

The load was the same for both. It came from the programs from which [these experiments](../docs/benchmarks.md) were derived, whose counts of files differ in places:

    go run ./cmd/twinfs-test figures one-writer flat-out programs stream reread --twinfs BINARY --build COMMIT

Runs are listed in order. The last column says where the median of 98a1922b lies against the range of 0.3.0.

## First series

| | 0.3.0 | 98a1922b | median |
|---|---|---|---|
| processors waited for the host, s | 276, 192, 8 | 21, 12, 4 | |
| small file, trips: near | 1.62, 1.39, 1.37 | 1.34, 1.34, 1.33 | outside, better |
| far | 1.63, 1.36, 1.33 | 1.33, 1.26, 1.27 | outside, better |
| centre | 2.01, 1.87, 1.88 | 1.88, 1.80, 1.84 | outside, better |
| 256 KiB: near | 3.53, 2.92, 2.87 | 2.84, 2.73, 2.76 | outside, better |
| far | 2.59, 1.81, 1.76 | 1.73, 1.71, 1.68 | outside, better |
| centre | 3.80, 2.89, 2.78 | 2.82, 2.76, 2.68 | outside, better |
| 2 MiB: near | 5.65, 3.81, 3.74 | 3.73, 3.66, 3.53 | outside, better |
| far | 4.77, 2.74, 2.53 | 2.57, 2.57, 2.48 | inside |
| centre | 5.49, 3.75, 3.57 | 3.83, 3.64, 3.46 | inside |
| flat out, files a second: own directories | 9,590, 11,596, 15,878 | 14,486, 16,061, 16,899 | outside, better |
| shared | 6,691, 7,616, 12,219 | 10,869, 11,195, 12,278 | inside |
| `cp -a`, trips a file | 5.19, 4.66, 4.58 | 4.71, 4.59, 4.50 | inside |
| `tar x` | 5.02, 4.67, 4.48 | 4.66, 4.54, 4.45 | inside |
| `rsync -a` | 11.26, 10.07, 9.51 | 9.98, 9.75, 9.65 | inside |
| `rm -rf` | 2.44, 2.26, 2.16 | 2.29, 2.18, 2.19 | inside |
| stream, MB/s: write | 398, 627, 640 | 586, 636, 655 | inside |
| first read | 759, 1,118, 1,258 | 1,016, 1,206, 1,113 | inside |
| again by 4 KiB | 93, 127, 148 | 111, 132, 124 | inside |
| that, times a local disk's time | 28.3, 20.0, 23.2 | 24.4, 20.0, 28.4 | inside |
| small files read a second: first | 1,050, 1,313, 1,417 | 1,207, 1,388, 1,442 | inside |
| again | 1,809, 2,241, 2,447 | 2,008, 2,280, 2,165 | inside |
| that, times a local disk's time | 20.5, 17.7, 13.6 | 17.5, 19.7, 20.2 | inside |
| the whole run, s | 118.4, 103.5, 101.6 | 105.6, 102.1, 101.6 | inside |
| its processor time, s | 596, 575, 767 | 770, 758, 778 | **outside, higher** |

**The host starved the first two runs of 0.3.0.** That widens its range and flatters the fixes, so "better" is no evidence of a gain. Those runs also saved fewer files in their 6 s, so their processor time is for less work.
Against its one quiet run, the third, the medians of 98a1922b for one writer and the programs took from 5% less time to 3% more.
They were 8% lower in shared directories, and 12 to 16% lower in the stream's reads and in small files read again. So flat out, the stream and small reads were run again.

## Second series

| | 0.3.0 | 98a1922b | median |
|---|---|---|---|
| processors waited for the host, s | 6, 64, 10 | 44, 12, 15 | |
| flat out, files a second: own directories | 15,233, 13,839, 15,968 | 16,124, 15,365, 15,518 | inside |
| shared | 10,976, 10,515, 11,563 | 10,946, 11,876, 11,367 | inside |
| stream, MB/s: write | 629, 616, 622 | 598, 646, 599 | **outside, worse** |
| first read | 1,159, 1,105, 1,110 | 1,094, 1,148, 1,149 | inside |
| again by 4 KiB | 133, 111, 134 | 131, 132, 125 | inside |
| that, times a local disk's time | 20.7, 24.7, 26.5 | 27.0, 22.9, 21.1 | inside |
| small files read a second: first | 1,319, 1,236, 1,260 | 1,178, 1,378, 1,217 | **outside, worse** |
| again | 2,359, 2,151, 2,162 | 1,821, 2,535, 2,175 | inside |
| that, times a local disk's time | 17.4, 17.0, 20.6 | 20.0, 16.1, 16.1 | outside, better |
| the whole run, s | 53.1, 52.7, 53.4 | 54.7, 53.2, 53.5 | **outside, worse** |
| its processor time, s | 690, 579, 694 | 676, 679, 673 | inside |

The gaps of 8 to 16% did not recur in the medians. The stream's write fell from a median of 622 to 599, first reads of small files from 1,260 to 1,217, and the whole run took 0.6% longer.
For both rates the best single run was also 98a1922b's. Over all six runs their medians are 625 before and 618 after, and 1,287 before and 1,298 after.

## Not timed

Saves in an outage and the gateways were not timed, though the fixes change both. Nor were pauses at a fault, the number or any other p99, write-behind, overwrites, appends, locks, snapshots, restores, Python or `ls`.
