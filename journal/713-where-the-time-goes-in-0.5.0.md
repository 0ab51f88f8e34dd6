# 713. Where the time goes in 0.5.0

## The questions

On the 41 machines of [680](680-where-the-time-goes-in-0.5.0.md): what do the job and small saves reach on the release's code, now that [a long queue wastes no runs](720-running-ahead-near-the-head.md)?
How long does a wiped store take to refill under load? With four relays more, do 1,000 readers of one file finish within 1.5 times what their network allows, and is it fetched once?

## How it ran

Two grids ran on different hosts, with 680's sizes, paths and [driver](drivers/full-size). The first was of f93fae665, and the second of 60ddbcd3b. That is the release's code, but for [one later fix](bugs/X5012-moulds-keep-whole-records.md).
**These hosts stole less:** 2 to 9% in the phases that save hard, against 11 to 19%. So no gain over 680 of a fifth or less can be put down to the code. Plain TCP carried 5,494 and 5,924 MB/s.

No save failed. All 3.8 million files were read back by another machine, and no byte was wrong. The tool's own tables have every figure, for [the first grid](results/job-and-refill-0.5.0-machines.txt) and [the second](results/job-0.5.0-machines.txt).

## The table

It is of the second grid, with the columns of 680. The limit is **B,** two copies of the bytes at plain TCP's rate, or one for a read; **T,** each worker's files in turn at 1.5 trips; or **R,** when the last file falls due.
Clients, stores and the primary are percentages of their processors up to the 90%: **computing, sending, on disk, waiting, stolen.** Each row is one run.

| case | took, s | the limit, s | times that | rate | in the first grid | half / 90% / last, s | p50 / p99, ms | stolen | a file waited for, ms | clients | stores | primary | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|---|---|---|
| **the job:** 24,000 files of up to 32 MiB | 13.5 | 6.32 B | 2.1 | 1,383 MB/s | 1,310 | 13.2 / 13.5 / 13.5 | 99 / 1,983 | 5% | store 142, link 40 | 16, 6, 0, 76, 3 | 61, 16, 1, 14, 8 | 29, 7, 1, 49, 14 | no tail |
| ... read by other machines | 5.8 | 3.16 B | 1.8 | 3,230 MB/s | 4,227 | 3.4 / 4.3 / 5.8 | 8 / 566 | 3% | read 43, open 8 | 46, 10, 0, 40, 4 | 28, 16, 0, 53, 3 | 5, 1, 0, 93, 0 | waiting for others |
| the job again | 14.6 | 6.62 B | 2.2 | 1,347 MB/s | 1,325 | 14.1 / 14.3 / 14.6 | 29 / 2,568 | 8% | store 164, link 28 | 17, 6, 0, 69, 8 | 60, 16, 2, 14, 8 | 33, 9, 1, 54, 3 | no tail |
| ... read | 7.1 | 3.31 B | 2.1 | 2,779 MB/s | 2,891 | 3.4 / 5.1 / 7.1 | 8 / 644 | 5% | read 46, open 7 | 36, 9, 0, 49, 6 | 28, 15, 0, 53, 5 | 8, 2, 0, 84, 6 | a slower machine: 51% stolen |
| 2 MiB, for 8 s | 8.3 | 3.51 B | 2.4 | 1,255 MB/s | | 8.3 / 8.3 / 8.3 | 279 / 903 | 4% | store 206, permit 53 | 10, 5, 0, 82, 4 | 55, 14, 3, 22, 6 | 20, 7, 1, 69, 3 | no tail |
| 256 KiB, for 8 s | 8.3 | 2.21 B | 3.7 | 789 MB/s | | 8.3 / 8.3 / 8.3 | 248 / 468 | 6% | store 196, link 44 | 18, 5, 0, 70, 8 | 43, 11, 3, 38, 4 | 40, 9, 1, 46, 4 | no tail |
| small files, one writer on each | 8.0 | 5.61 T | 1.4 | 1,065/s | | 8.0 / 8.0 / 8.0 | 21 / 41 | 2% | link 19, outside 2 | 5, 1, 0, 91, 3 | 3, 1, 0, 96, 1 | 23, 7, 1, 60, 9 | no tail |
| 12,000 small files a second | 10.0 | 10.01 R | 1.0 | 11,950/s | | 10.0 / 10.0 / 10.0 | 37 / 98 | 6% | link 29, store 5 | 28, 5, 0, 61, 6 | 26, 9, 4, 56, 5 | 50, 10, 1, 38, 2 | no tail |
| **flat out,** 3,072 writers | 12.1 | 2.24 T | 5.4 | 35,571/s | 31,196 | 12.1 / 12.1 / 12.1 | 81 / 180 | 3% | link 36, store 22 | 47, 6, 0, 44, 3 | 37, 11, 3, 46, 2 | 71, 10, 0, 18, 1 | no tail |
| again | 12.1 | 1.97 T | 6.1 | 32,714/s | 29,083 | 12.1 / 12.1 / 12.1 | 90 / 197 | 3% | link 41, store 21 | 43, 5, 0, 50, 3 | 35, 10, 3, 48, 4 | 69, 9, 0, 19, 3 | no tail |
| **flat out,** 8,448 writers | 12.3 | 1.54 B | 8.0 | 28,676/s | 23,780 | 12.3 / 12.3 / 12.3 | 253 / 595 | 3% | sequencer 125, open 65 | 43, 5, 0, 48, 4 | 32, 10, 3, 53, 2 | 75, 9, 0, 12, 3 | no tail |
| again | 12.3 | 1.50 B | 8.2 | 28,024/s | 25,169 | 12.3 / 12.3 / 12.3 | 253 / 631 | 2% | sequencer 138, open 67 | 41, 5, 0, 51, 3 | 32, 10, 3, 54, 2 | 74, 9, 0, 16, 1 | no tail |

With 8,448 writers, under 0.4% of runs ahead were repeated in any two seconds, against up to 38%, and the rate no longer collapses. **But it is still a sixth to a fifth below that of 3,072, and below 680's best run.**
The primary then ran a third to a half more changes than there were files, probably because a slow save has its file created first.

| nine reads in ten, operations a second | by the clients' sum | by the servers' count | a change's p50, ms |
|---|--:|--:|--:|
| 4,608 callers: the first grid; the second | 218,000; 276,000 | 204,000; 251,000 | 99; 50 |
| 12,288 callers | 296,000; 482,000 | 284,000; 457,000 | 303; 115 |

Clients do not begin together, so the servers' count is the fair one. Entry 680 had 254,000 and 223,000. The two grids differ by more than their code can explain, and why was not found. The goal is 500,000.

## A store's refill

In the first grid, under 6,000 small saves a second, one of a site's six stores was killed, wiped and started. It had held 9.8 GiB. **The status counted no missing copy after 27 s.**
The load's p99 was 86 ms over its 100 s, against 81 before, and its longest save took 0.5 s. The other site was then killed, and all 2,050,795 files were read back through new mounts.

An earlier try, on [the soak's machines](714-an-hour-on-0.5.0.md), was not a fair one. It copied all but 9,400 of its files in 3.5 minutes, and the rest only after 8.3, as the load's deletions made room. Those disks had reached the part that repair leaves to saves.
Its preloaded files were not read back.

## A crowd of readers

[1,000 readers](drivers/hot-file) on the 24 clients each read one file of 200 MiB, through four relays of 8 cores. Plain TCP carried 2,933 MB/s from those, so the limit is 71.5 s. The relays lost up to 9% of their time.

| | the last, s | times the limit | fetched, MB | a relay's processor time for a GB, s |
|---|--:|--:|--:|--:|
| first run | 102.5 | 1.43 | 545 | 2.3 |
| second | 105.5 | 1.48 | 460 | 2.2 |
| the goal | | 1.5 | 210 | 0.9 |

So the time is just met, but [the file was not fetched only once](bugs/X5011-a-crowds-file-is-fetched-twice.md). The processor time includes the kernel's share of these tunnels.

## What stands in the way

1. **Bytes: the stores' processors,** which were idle for only a seventh of the job. It takes 2.1 to 2.2 times its limit.
2. **Small saves: the sequencer,** which was 90 to 98% busy. The target of 100,000 a second is three times as far.
3. **Operations: the sequencer again,** by the time that changes waited.

The faults, the real tree, the files of 128 MiB and the million names were not run again.
