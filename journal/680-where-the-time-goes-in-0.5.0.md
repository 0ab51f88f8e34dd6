# 680. Where the time goes before 0.5.0

## The questions

The changes since [the last run](505-where-the-time-goes-in-mid-round.md) were timed on one machine, where mounts, servers and the link share the processors. On the same 41 machines, which are the fewest that can be compared with it:

- Does [sharing the first hop](630-sharing-the-first-hop.md) bring the job within twice its limit?
- What do small saves reach now that [runs ahead stand](620-runs-ahead-that-stand.md), with more writers, and with one site? Is [the first second](622-a-jobs-first-wave.md) still slow?
- Do [reads beside a slow store](610-reads-leave-a-store-that-lags.md) still have a p99 of 3.2 s?
- Does [a starved primary](612-theft-that-wanders.md) hand over within 20 s, and an idle one not at all?
- Does a mount keep to [its cache's limit](632-a-mounts-memory.md)?
- How many operations are answered with nine reads in ten? What breaks with a million names in a directory, or a file of 20 GiB?

## The answers

| question | answer |
|---|---|
| the job | **Not within twice.** It took 16.0 and 15.3 s, or 2.4 times its limit, as before. The first hop is now shared evenly, which gained about a seventh in the median of three runs. |
| small saves | 27,300 to 37,600 a second with 3,072 writers, and 27,000 with one site. **With 8,448 writers they made 18,500 to 37,800, and twice fell to 11,000 for seconds.** |
| the first second | 21,000 to 33,700 saves, against 6,900 to 15,400. |
| reads beside a slow disk | p99 was 0.68 s, against 0.48 without the fault. |
| a starved primary | It handed over after 11 and 12 s, against 30 and 32. **Both idle primaries handed over too,** on hosts that stole four fifths of what they asked for. |
| a mount's memory | With a cache of 2 GiB: 2.3 GiB after large files, and **3.1** after about 200,000 small ones, against 3.4. |
| nine reads in ten | 223,000 and 254,000 operations a second. The goal is 500,000. |
| a million names; 20 GiB | No wrong answer. `ls -l` had not ended after a minute. |

No save failed. All 6,020,807 files, 281 GB, were read back by another machine, which preferred the other site, and no byte was wrong. No node logged an error.

## How it ran

22fac3f81 ran for 30 minutes, with the machines' sizes, the paths and the flags of 505. [The driver](drivers/full-size) has the phases and the faults, and [the tool's own tables](results/job-before-0.5.0-machines.txt) every figure.
The stores' disks are small, so the grid was made afresh four times. The first had 505's phases in their order, but for the two of a starved primary, which need two minutes with no hand-over before them.

**These were other hosts again, and they stole more:** a mean of 11 to 19% in the phases that save hard, against 8 to 18%, and up to 69% of a store's time. So no difference from 505 of a fifth or less means anything.
One metadata server's gauge stayed at 0.6 to 0.8 throughout the first grid, and its machine was then replaced. A trip was 9.3 to 10.1 ms. Plain TCP carried 5,910 MB/s in the first grid, 4,944 in the second and 5,397 in the third.

## The table

The columns are those of 505. The limit is the greatest of **B,** two copies of the bytes at plain TCP's rate, or one for a read; **T,** each worker's files in turn at 1.5 trips; and **R,** when the last file falls due.
The columns for clients, stores and the primary are percentages of their processors up to the 90%: **computing, sending, on disk, waiting, stolen.** Where the lease moved, the primary is the mean of both servers. Each row is one run.

| case | 505: took, s; rate; p50 / p99 | took, s | the limit, s | times that | rate | half / 90% / last, s | p50 / p99, ms | stolen | a file waited for, ms | clients | stores | primary | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|---|---|---|
| **the job:** 24,000 files of up to 32 MiB, 19.6 GB † | 13.5; 1,405; 63 / 2,104 | 16.0 | 6.65 B | 2.4 | 1,229 MB/s | 14.3 / 15.6 / 16.0 | 41 / 2,542 | 11% | store 127, link 33 | 14, 5, 0, 71, 11 | 47, 13, 1, 28, 11 | 30, 7, 1, 43, 19 | more work |
| ... read by other machines | 4.6; 4,070; 7 / 555 | 6.5 | 3.32 B | 2.0 | 3,017 MB/s | 3.3 / 6.1 / 6.5 | 7 / 619 | 9% | read 47, open 7 | 32, 6, 1, 50, 11 | 21, 13, 0, 61, 5 | 11, 3, 0, 62, 24 | a slower machine: 49% stolen |
| the job again, 19.2 GB † ‡ | 14.7; 1,301; 76 / 2,043 | 15.3 | 6.50 B | 2.4 | 1,253 MB/s | 15.2 / 15.3 / 15.3 | 86 / 2,212 | 13% | store 137, link 45 | 14, 5, 0, 69, 12 | 49, 13, 3, 23, 11 | 35, 7, 1, 38, 18 | no tail |
| ... read ‡ | 5.9; 3,272; 6 / 560 | 9.9 | 3.25 B | 3.0 | 1,938 MB/s | 3.8 / 4.3 / 9.9 | 6 / 733 | 15% | read 50, open 7 | 36, 9, 0, 41, 15 | 33, 16, 0, 37, 15 | 14, 3, 0, 71, 12 | a slower machine: 63% stolen |
| Go's source, 11,478 files | 7.0; 1,639; 92 / 619 | 8.5 | 0.46 T | 18.6 | 1,354/s | 4.8 / 6.9 / 8.5 | 122 / 711 | 11% | outside 97, link 41 | 10, 1, 0, 76, 13 | 4, 1, 0, 92, 3 | 25, 6, 1, 47, 21 | a slower machine: 37% stolen |
| ... read | 1.4; 8,184; 12 / 119 | 1.1 | 0.02 B | 50.2 | 10,600/s | 0.5 / 1.1 / 1.1 | 12 / 122 | 13% | open 13, read 9 | 18, 2, 2, 63, 14 | 9, 3, 0, 78, 9 | 22, 5, 1, 53, 19 | a slower machine: 24% stolen |
| 192 files of 128 MiB | 15.5; 1,660; 6,351 / 14,504 | 21.5 | 8.72 B | 2.5 | 1,198 MB/s | 17.0 / 20.6 / 21.5 | 6,164 / 21,380 | 11% | write 4,006, mount 1,838 | 9, 3, 0, 78, 9 | 34, 12, 0, 38, 16 | 9, 3, 0, 79, 9 | waiting for others |
| ... read | 8.9; 2,907; 2,147 / 6,741 | 7.7 | 4.36 B | 1.8 | 3,326 MB/s | 5.4 / 6.9 / 7.7 | 2,256 / 5,257 | 11% | read 2,432, open 40 | 33, 8, 0, 49, 10 | 32, 15, 1, 37, 15 | 7, 3, 0, 87, 3 | a slower machine: 47% stolen |
| all read the same eight | 8.0; 3,229; 2,517 / 5,580 | 8.7 | 4.36 B | 2.0 | 2,965 MB/s | 7.1 / 8.4 / 8.7 | 2,865 / 4,903 | 11% | read 2,752, open 44 | 22, 7, 0, 60, 11 | 20, 11, 0, 58, 11 | 8, 3, 0, 81, 9 | a slower machine: 51% stolen |
| 2 MiB, for 8 s | 8.4; 1,204; 288 / 810 | 8.4 | 3.37 B | 2.5 | 1,189 MB/s | 8.3 / 8.4 / 8.4 | 238 / 1,924 | 11% | store 212, permit 56 | 10, 4, 0, 75, 11 | 44, 13, 4, 30, 10 | 22, 7, 1, 59, 12 | no tail |
| 256 KiB, for 8 s | 8.3; 830; 245 / 589 | 8.3 | 2.20 B | 3.8 | 785 MB/s | 8.3 / 8.3 / 8.3 | 224 / 711 | 18% | store 165, link 63 | 15, 4, 0, 62, 20 | 33, 9, 3, 42, 13 | 34, 8, 1, 48, 9 | no tail |
| small files, one writer on each † | 8.0; 877; 25 / 65 | 8.0 | 5.07 T | 1.6 | 902/s | 8.0 / 8.0 / 8.0 | 21 / 80 | 5% | link 23, outside 2 | 5, 1, 0, 89, 5 | 2, 1, 0, 95, 2 | 20, 6, 1, 64, 9 | no tail |
| 256 KiB, one writer, pauses of 0.5 s † | 5.7; 42; 43 / 95 | 5.8 | 5.15 T | 1.1 | 41/s | 5.5 / 5.7 / 5.8 | 43 / 227 | 5% | link 26, store 15 | 2, 0, 0, 93, 4 | 3, 1, 0, 93, 4 | 8, 2, 0, 81, 8 | a slower machine: 17% stolen |
| 3,000 small files a second † | 10.1; 2,981; 27 / 95 | 10.1 | 10.01 R | 1.0 | 2,984/s | 10.0 / 10.0 / 10.1 | 24 / 92 | 14% | link 22, outside 6 | 12, 2, 0, 69, 17 | 5, 1, 0, 84, 10 | 37, 10, 1, 49, 2 | no tail |
| 6,000 † | 10.1; 5,969; 39 / 155 | 10.1 | 10.01 R | 1.0 | 5,965/s | 10.0 / 10.0 / 10.1 | 27 / 91 | 12% | link 21, outside 5 | 15, 3, 0, 68, 14 | 14, 4, 2, 70, 10 | 43, 10, 1, 41, 5 | no tail |
| 12,000 † | 10.1; 11,916; 45 / 344 | 10.1 | 10.01 R | 1.0 | 11,919/s | 10.0 / 10.0 / 10.1 | 42 / 341 | 16% | link 31, store 16 | 26, 4, 0, 55, 16 | 23, 8, 4, 50, 16 | 52, 9, 1, 23, 15 | no tail |
| **flat out,** 3,072 writers † | 12.1; 34,859; 75 / 512 | 12.1 | 2.02 T | 6.0 | 28,271/s | 12.1 / 12.1 / 12.1 | 97 / 321 | 19% | link 41, store 23 | 35, 4, 0, 41, 20 | 29, 8, 3, 41, 19 | 60, 8, 1, 17, 15 | no tail |
| ... read | 7.4; 56,826; 33 / 122 | 8.5 | 0.75 B | 11.4 | 40,291/s | 4.6 / 7.8 / 8.5 | 34 / 171 | 8% | open 29, read 15 | 44, 2, 0, 46, 8 | 13, 4, 0, 73, 10 | 26, 3, 0, 60, 11 | more work, and 29% stolen |
| again † ‡ | 12.1; 30,835; 88 / 362 | 12.3 | 2.37 T | 5.2 | 32,163/s | 12.1 / 12.2 / 12.3 | 82 / 324 | 17% | link 36, store 23 | 41, 4, 0, 35, 19 | 32, 9, 4, 40, 16 | 69, 9, 1, 18, 3 | no tail |
| again † ‡ | 12.1; 30,803; 85 / 348 | 12.1 | 1.90 T | 6.4 | 27,297/s | 12.1 / 12.1 / 12.1 | 100 / 337 | 17% | link 51, store 23 | 36, 4, 0, 44, 17 | 28, 8, 3, 44, 18 | 57, 6, 1, 13, 23 | no tail |
| again † § |  | 12.2 | 2.43 T | 5.0 | 37,623/s | 12.1 / 12.1 / 12.2 | 75 / 186 | 14% | link 34, store 15 | 42, 4, 0, 39, 14 | 32, 9, 3, 42, 13 | 71, 9, 0, 17, 2 | no tail |
| **flat out, 8,448 writers** § |  | 12.5 | 1.40 B | 8.9 | 23,444/s | 12.5 / 12.5 / 12.5 | 271 / 1,070 | 15% | sequencer 174, open 86 | 31, 4, 0, 50, 16 | 24, 7, 3, 50, 16 | 64, 8, 1, 22, 5 | no tail |
| again § |  | 12.3 | 1.73 B | 7.1 | 29,638/s | 12.2 / 12.3 / 12.3 | 231 / 859 | 14% | sequencer 120, open 57 | 37, 4, 0, 45, 15 | 26, 8, 3, 49, 15 | 67, 8, 0, 21, 4 | no tail |
| again † § |  | 12.3 | 1.09 B | 11.3 | 18,503/s | 12.2 / 12.3 / 12.3 | 388 / 1,170 | 12% | sequencer 211, open 130 | 25, 3, 0, 61, 11 | 22, 6, 2, 52, 17 | 62, 8, 1, 24, 6 | no tail |
| again † § |  | 12.9 | 2.33 B | 5.5 | 37,848/s | 12.1 / 12.3 / 12.9 | 171 / 755 | 18% | outside 61, link 49 | 48, 4, 0, 28, 20 | 32, 9, 2, 42, 14 | 72, 9, 0, 18, 0 | a slower machine: 67% stolen |
| **one site,** 3,072 writers § |  | 12.2 | 1.81 T | 6.8 | 27,034/s | 12.2 / 12.2 / 12.2 | 100 / 308 | 16% | store 44, link 40 | 36, 4, 0, 38, 22 | 46, 11, 2, 26, 16 | 68, 8, 1, 23, 0 | no tail |
| ... 8,448 § |  | 12.3 | 1.32 B | 9.3 | 22,455/s | 12.3 / 12.3 / 12.3 | 358 / 894 | 13% | sequencer 110, store 88 | 34, 3, 0, 45, 17 | 43, 10, 2, 29, 16 | 69, 6, 1, 17, 7 | no tail |
| one directory for all, 384 writers † | 8.1; 3,009; 131 / 201 | 8.1 | 1.29 T | 6.3 | 3,421/s | 8.1 / 8.1 / 8.1 | 110 / 182 | 9% | open 48, sequencer 25 | 10, 2, 0, 75, 13 | 2, 1, 0, 95, 2 | 40, 8, 1, 45, 6 | no tail |
| ... with `O_EXCL` and a rename † | 8.2; 1,991; 178 / 362 | 8.8 | 0.36 T | 24.1 | 856/s | 8.7 / 8.7 / 8.8 | 407 / 851 | 12% | outside 383, open 22 | 9, 2, 0, 75, 14 | 3, 1, 0, 90, 6 | 26, 6, 1, 42, 24 | no tail |
| 960 files of 256 KiB a second † | 20.2; 249; 41 / 100 | 20.1 | 19.99 R | 1.0 | 251 MB/s | 20.0 / 20.0 / 20.1 | 45 / 148 | 15% | link 22, store 22 | 9, 2, 0, 76, 13 | 17, 5, 1, 58, 18 | 14, 6, 1, 78, 2 | no tail |
| ... read |  | 2.0 | 0.85 B | 2.4 | 2,481 MB/s | 1.3 / 1.5 / 2.0 | 55 / 478 | 8% | read 68, open 29 | 45, 6, 0, 43, 7 | 25, 11, 0, 53, 11 | 4, 1, 0, 94, 0 | waiting for others |
| ... **one store has a slow disk** † | 20.1; 251; 40 / 106 | 20.1 | 19.99 R | 1.0 | 251 MB/s | 20.0 / 20.0 / 20.1 | 44 / 180 | 16% | store 23, link 21 | 9, 2, 0, 73, 16 | 17, 5, 2, 61, 15 | 16, 6, 1, 71, 6 | no tail |
| ... read, while it is still slow | 5.4; 926; 9 / 3,196 | 3.2 | 0.85 B | 3.7 | 1,591 MB/s | 1.6 / 2.8 / 3.2 | 46 / 677 | 11% | read 90, open 22 | 28, 5, 0, 55, 12 | 20, 9, 0, 60, 11 | 3, 1, 0, 95, 1 | waiting for others |
| 12,000 small a second; **the primary is killed** † | 25.1; 11,975; 40 / 1,963 | 25.0 | 25.01 R | 1.0 | 11,979/s | 25.0 / 25.0 / 25.0 | 37 / 1,905 | 14% | outside 126, link 30 | 24, 4, 0, 54, 18 | 21, 7, 3, 61, 8 | 30, 5, 1, 62, 2 | no tail |
| 8,000; **the primary's site is cut off** | 50.1; 7,979; 46 / 2,104 | 50.1 | 50.01 R | 1.0 | 7,979/s | 50.1 / 50.1 / 50.1 | 71 / 2,808 | 15% | outside 132, link 58 | 20, 3, 0, 61, 16 | 17, 5, 2, 62, 14 | 26, 4, 1, 58, 11 | no tail |
| 8,000; **the primary is stopped** for 60% of the time § | 40.1; 7,980; 105 / 4,181 | 40.1 | 40.01 R | 1.0 | 7,979/s | 40.0 / 40.0 / 40.1 | 40 / 403 | 19% | link 30, store 8 | 20, 3, 0, 56, 21 | 17, 6, 3, 55, 19 | 25, 6, 1, 64, 4 | no tail |
| 8,000; **other programs crowd the primary** † § | 40.1; 7,981; 58 / 1,428 | 40.1 | 40.01 R | 1.0 | 7,970/s | 40.0 / 40.1 / 40.1 | 47 / 2,084 | 17% | outside 162, sequencer 48 | 19, 3, 0, 57, 21 | 16, 5, 2, 65, 12 | 56, 5, 0, 37, 2 | no tail |
| 8,000; **the primary's site is killed** ‡ | 25.1; 7,960; 66 / 2,302 | 25.1 | 25.01 R | 1.0 | 7,946/s | 25.1 / 25.1 / 25.1 | 62 / 3,674 | 14% | outside 399, link 53 | 20, 3, 0, 61, 17 | 12, 4, 1, 74, 9 | 27, 5, 1, 63, 5 | no tail |
| flat out; **the other site is killed** § |  | 12.2 | 1.54 T | 7.9 | 23,829/s | 12.1 / 12.2 / 12.2 | 74 / 3,260 | 10% | store 64, link 42 | 31, 4, 0, 54, 11 | 22, 6, 1, 61, 10 | 50, 6, 0, 43, 0 | no tail |
| flat out; **the primary's site is killed** § |  | 12.2 | 0.75 B | 16.2 | 12,863/s | 12.2 / 12.2 / 12.2 | 111 / 3,748 | 13% | link 150, store 23 | 16, 2, 0, 70, 12 | 13, 4, 1, 70, 12 | 18, 3, 1, 54, 25 | no tail |

† The grid had left out one starved follower for over half of the phase. ‡ The stores were nearly full. § On a later grid.

## Sharing the first hop, by itself

The second grid ran the job six times, in the order off, on, on, off, off, on. Each had new mounts. *Off* is the same build with `firstHops.begin` made to return the usual site.

| | off | on |
|---|--:|--:|
| MB/s | 1,173; 992; 1,109 | 1,165; 1,281; 1,300 |
| stolen, % | 15, 16, 11 | 21, 10, 18 |
| MB/s that a store sent on: at one site / the other | 196 / 8; 163 / 7; 187 / 5 | 115 / 94; 123 / 92; 123 / 100 |
| p99, s | 2.4, 3.5, 2.7 | 2.1, 2.4, 1.9 |
| times the limit, by this grid's probe | 2.1, 2.5, 2.2 | 2.1, 1.9, 1.9 |
| ... by the first grid's | 2.5, 3.0, 2.7 | 2.5, 2.3, 2.3 |

The same stores and clients had carried 5,910 MB/s, so the last row is the fair one. The stores were idle for 17 to 30% of the time, and spent 4.7 to 6.6 s on each GB that they received, as before.

## Small saves

| writers | saves a second | the primary's stolen time, % | runs ahead that were repeated, % | µs a save: the sequencer | the primary | the first second, by tenths |
|---|--:|--:|--:|--:|--:|---|
| 3,072 | 28,271 | 15 | 0.2 | 33 | 151 | 19, 855, 1366, 2008, 2430, 3448, 2301, 1414, 3196, 3985 |
| | 32,163 | 3 | 0.1 | 29 | 145 | 52, 1732, 1756, 1658, 2801, 3157, 3439, 3162, 3379, 3187 |
| | 27,297 | 23 | 0.2 | 32 | 153 | 57, 1541, 2566, 2905, 2544, 3416, 3664, 3688, 3934, 3169 |
| | 37,623 | 2 | 0.1 | 25 | 127 | 274, 2392, 3364, 3507, 4116, 4249, 4089, 4820, 4221, 2706 |
| 8,448 | 23,444 | 5 | **18** | 41 | 186 | 184, 998, 1940, 2587, 3197, 2820, 2880, 3143, 1079, 3098 |
| | 29,638 | 4 | 3 | 31 | 154 | 50, 303, 1645, 4168, 3156, 3644, 4245, 6249, 4532, 4645 |
| | 18,503 | 6 | **38** | 53 | 232 | 92, 485, 3845, 2770, 2907, 4032, 3720, 4042, 2754, 3393 |
| | 37,848 | 0 | 0.6 | 23 | 121 | 85, 789, 4291, 2749, 3553, 3758, 6990, 4422, 4043, 3772 |
| 3,072, one site | 27,034 | 0 | 0.7 | 31 | 175 | 192, 2080, 2296, 2740, 3142, 2366, 3257, 2803, 2541, 3292 |
| 8,448, one site | 22,455 | 7 | 7 | 43 | 222 | 26, 1050, 3728, 2991, 2618, 1801, 2655, 3305, 2564, 3185 |

The shares are of `twinfs_runs_ahead_total`, in which at most 0.8% more were overtaken. In 505, 15% were repeated, and 92% with one site. The best second had 45,100 saves.
With 3,072 writers and both sites, a save cost the stores 293 to 377 µs, and the mount 788 to 950.

## The hard cases

| case | what happened |
|---|---|
| One store of twelve is held to 15 MiB/s | Saves' p99 was 180 ms, against 148. Reading the files took 3.2 s, against 2.0, while another store had 53% stolen. |
| The primary is killed at 7.3 s | A pause of 1.6 s, and a backlog for 2 s more. |
| Its site is cut off for 30 s | A pause of 1.9 s, and a backlog for 3 s more. Saves were two-site 4 s after the heal. Four fifths of the older files were after 24 s, and the last tenth never: [see below](#a-wrong-guess). |
| All servers of its site are killed | A pause of **3.1 s,** against 1.9. The survivor's partner had been left out, and took 1.1 s to catch up. |
| ... at 33,000 saves a second | A pause of 2.7 s. The new primary's host was starved, and made only 4,000 to 12,000. Every file was read back while the site was down. |
| The other site's are killed, at 41,000 | A pause of 3.0 s, and then 25,700 to 29,200. Likewise. |
| The primary is stopped for 10 ms in every 17 | It handed over after 11.2 s. The quietest other's gauge read 0.08 at most. |
| 32 busy programs share its 8 cores | After 12.2 s, likewise. For the last six of those the grid made about 5,300 of the 8,000. |
| Nine reads in ten, from all 24 clients | 12,288 callers made 223,000 a second, and 4,608 made 254,000. A read's p50 was 11 ms, and a change's 423 and 73. Every answer was checked. The primary had 9 and 1% stolen. |
| A million empty files in one directory | They were made in 19 s. `ls -f` took 32 s, and listed each once; `twinfs ls` took 18. `ls -l` was stopped at 60 s, and the mount held 0.5 GiB at most. `rm -r` removed about 540 in 15 s, and `twinfs rm -r` the rest in 77. The metadata servers' hosts were stealing hard. |
| One file of 20 GiB, through `dd` | Saved in 124 s by a mount of 0.2 GiB, and read elsewhere in 111. Every byte was right. Pipes made and compared the bytes, and alone ran at 310 to 830 MB/s, so these are not the grid's best rates. |

### A wrong guess

After the cut, the count of single-site files stopped at 27,433, and stayed there for the 92 s until the next fault. That was first taken for a bug in repair.
But these disks report 252 GiB, of which 23 are free, and [repair leaves the last 3% to saves](../docs/repair.md). That is 7.6 GiB, and the second job took every store of that site under it, just as the count stopped.
The same cut was run on a new grid of eight stores with room, and all 268,500 files were copied within 23 s of the heal.

## What stands in the way

1. **Bytes: the stores' processors.** In the job they computed and sent for 60% of the time, lost 11%, and were idle for a quarter. With the first hop even, what is left is [the cost of a byte](631-what-holds-the-bytes-back.md).
2. **Large files have a long tail again.** Half of the mounts had saved their files of 128 MiB after 17.0 s, and the last after 21.5; in 505 it was 14.6 and 15.5. Three stores had 40 to 53% stolen, and the stores were idle for 38% of the time.
   That those three held the last files is a guess. Each mount saved only eight, [too few for any to be repeated](611-repeating-large-uploads.md).
3. **Small saves: the sequencer,** which was 88 to 98% busy with both sites. Runs ahead now stand, but a save still takes 23 to 25 µs of it on a calm host, against 13 in the benchmark. In the best run's profile it was on a processor for only two thirds of the time.
   [Entry 624](624-small-saves-the-rows.md) expected more writers to raise the rate. They did not, and **a long queue halves it or worse** ([X4930](bugs/X4930-a-long-queue-wastes-every-run-ahead.md)).
4. **Operations: the sequencer again.** It was full at 25,000 changes a second, while no server was over 60% busy. Three quarters of its profile is changes that are run in their turn. A third of them are renames, which never run ahead.
5. **Hand-overs chase theft.** Besides the two that were provoked there were seven. One came 12 s after a start, from a primary that used half a processor and was kept from two more, so [the floor for idleness](612-theft-that-wanders.md) did not hold it. None failed a call.
6. **A real tree,** and one directory with renames, are slower than in 505: 8.5 s for 7.0, and 856 a second for 1,991. The second is probably the price of [undoing the second walks](650-three-promises-restored.md); 0.4.0 made 420.

`twinfs status` also showed traffic on a link whose far site was dead ([X4931](bugs/X4931-the-status-shows-traffic-to-a-dead-site.md)).
