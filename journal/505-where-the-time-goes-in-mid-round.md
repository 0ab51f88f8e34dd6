# 505. Where the time goes in mid-round

## The question

Since [0.4.0's run](450-where-the-time-goes-in-0.4.0.md), twinfs has gained the choice of stores by their queues, repeated uploads, lanes, moulds and a cheaper mount. Each was measured on one machine.
On the same 41 machines, with the same phases and faults: where does the main job's time go now, and what stands in the way?

## The answer

**The job took 13.5 and 14.7 s, which is 2.3 and 2.4 times the limit.** In 0.4.0 it was 2.5 and 2.6 times. It still stops at the stores' processors.
Small saves flat out made 30,800 to 34,900 a second, against 14,700 and 20,800, and still stop at the sequencer. One slow store now costs saves nothing, but holds up reads.
A starved primary handed over only after 30 s, and an idle one handed over for no gain.

No save failed. All 3,093,778 files, 129 GB, were read back by another machine, which preferred the other site, and no byte was wrong. No node logged an error.

## How it ran

75192a64 ran for 13 minutes, with the machines' sizes, the paths, the TCP settings and the flags of 450. [The driver](drivers/full-size) has the phases and the faults, and [the tool's own table](results/job-mid-round-machines.txt) every figure.

**0.4.0 was not run again, and these were other hosts.** Plain TCP carried 6,339 MB/s, which is 14% more than in 450, and the disks took 13,834 MB/s, or 40% more. A trip was 9.4 ms, against 9.8.
So half or more of the job's gain in MB/s may be the machines'; compare the multiples of the limit. **More time was stolen too:** up to 71% of one machine's, and up to 48% of the primary's, which in 450 lost at most 5%.
Each row is one run, and no change was timed by itself.

The last three faults are new. Profiles were taken on three or four machines during the second job and the third run flat out.

## The table

The columns are those of 450. The limit is the greatest of **B,** two copies of the bytes at plain TCP's rate, or one for a read; **T,** each worker's files in turn at 1.5 trips; and **R,** when the last file falls due.
The columns for clients, stores and the primary are percentages of their processors up to the 90%: **computing, sending, on disk, waiting, stolen.** Where the lease moved, the primary is the mean of both servers.

| case | 0.4.0: took, s; rate; p50 / p99 | took, s | the limit, s | times that | rate | half / 90% / last, s | p50 / p99, ms | stolen | a file waited for, ms | clients | stores | primary | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|---|---|---|
| **the job:** 24,000 files of up to 32 MiB, 18.9 GB † | 18.9; 1,099; 102 / 3,293 | 13.5 | 5.97 B | 2.3 | 1,405 MB/s | 12.7 / 13.1 / 13.5 | 63 / 2,104 | 12% | store 119, link 38 | 15, 5, 0, 68, 12 | 53, 13, 1, 26, 7 | 28, 5, 1, 39, 26 | a slower machine: 58% stolen |
| ... read by other machines | 7.9; 2,638; 7 / 894 | 4.6 | 2.98 B | 1.6 | 4,070 MB/s | 3.2 / 4.0 / 4.6 | 7 / 555 | 7% | read 40, open 8 | 42, 8, 0, 42, 8 | 27, 15, 0, 53, 4 | 8, 2, 0, 75, 14 | a slower machine: 34% stolen |
| the job again, 19.2 GB ‡ | 17.9; 1,080; 37 / 3,196 | 14.7 | 6.05 B | 2.4 | 1,301 MB/s | 12.8 / 14.5 / 14.7 | 76 / 2,043 | 13% | store 132, link 31 | 14, 4, 0, 68, 13 | 47, 12, 1, 28, 12 | 26, 7, 1, 57, 10 | a slower machine: 64% stolen |
| ... read ‡ | 8.4; 2,309; 7 / 921 | 5.9 | 3.03 B | 1.9 | 3,272 MB/s | 3.0 / 4.8 / 5.9 | 6 / 560 | 10% | read 39, open 6 | 29, 6, 0, 54, 11 | 22, 12, 0, 56, 10 | 6, 1, 0, 74, 18 | more work, and 48% stolen |
| Go's source, 11,478 files | 6.1; 1,877; 122 / 664 | 7.0 | 0.42 T | 16.5 | 1,639/s | 3.9 / 5.8 / 7.0 | 92 / 619 | 8% | outside 87, link 32 | 10, 2, 0, 80, 9 | 3, 1, 0, 93, 2 | 22, 6, 1, 59, 12 | a slower machine: 25% stolen |
| ... read | 1.1; 10,395; 16 / 98 | 1.4 | 0.02 B | 69.7 | 8,184/s | 0.6 / 1.0 / 1.4 | 12 / 119 | 11% | open 12, read 9 | 12, 2, 0, 73, 12 | 6, 2, 0, 84, 7 | 12, 4, 0, 82, 2 | a slower machine: 57% stolen |
| 192 files of 128 MiB | 19.8; 1,304; 8,645 / 14,649 | 15.5 | 8.13 B | 1.9 | 1,660 MB/s | 14.6 / 15.4 / 15.5 | 6,351 / 14,504 | 11% | write 3,860, mount 1,310 | 11, 4, 0, 75, 10 | 46, 13, 0, 26, 14 | 5, 2, 0, 91, 2 | waiting for others |
| ... read | 10.7; 2,399; 2,325 / 7,984 | 8.9 | 4.07 B | 2.2 | 2,907 MB/s | 5.7 / 6.4 / 8.9 | 2,147 / 6,741 | 11% | read 2,445, open 42 | 34, 7, 0, 48, 11 | 29, 14, 1, 42, 14 | 7, 2, 0, 79, 12 | waiting for others |
| all read the same eight | 8.0; 3,227; 2,619 / 6,288 | 8.0 | 4.07 B | 2.0 | 3,229 MB/s | 6.4 / 7.3 / 8.0 | 2,517 / 5,580 | 12% | read 2,548, open 51 | 23, 7, 0, 56, 14 | 19, 10, 0, 64, 7 | 8, 2, 0, 76, 15 | a slower machine: 53% stolen |
| 2 MiB, for 8 s | 8.4; 1,048; 327 / 1,147 | 8.4 | 3.17 B | 2.6 | 1,204 MB/s | 8.3 / 8.3 / 8.4 | 288 / 810 | 10% | store 161, permit 74 | 9, 4, 0, 81, 6 | 47, 12, 1, 29, 11 | 19, 4, 1, 34, 42 | no tail |
| 256 KiB, for 8 s | 8.3; 788; 222 / 631 | 8.3 | 2.16 B | 3.8 | 830 MB/s | 8.2 / 8.2 / 8.3 | 245 / 589 | 15% | store 122, link 78 | 14, 3, 0, 69, 13 | 40, 9, 2, 34, 16 | 25, 4, 1, 22, 48 | no tail |
| small files, one writer on each | 8.0; 1,110; 20 / 46 | 8.0 | 4.49 T | 1.8 | 877/s | 8.0 / 8.0 / 8.0 | 25 / 65 | 4% | link 24, outside 2 | 5, 1, 0, 90, 4 | 2, 1, 0, 96, 1 | 17, 4, 1, 57, 21 | no tail |
| 256 KiB, one writer, pauses of 0.5 s | 5.6; 43; 32 / 75 | 5.7 | 5.14 T | 1.1 | 42/s | 5.5 / 5.6 / 5.7 | 43 / 95 | 3% | link 29, store 10 | 2, 0, 0, 95, 3 | 2, 1, 0, 95, 2 | 8, 2, 0, 72, 18 | no tail |
| 3,000 small files a second | 10.1; 2,983; 25 / 93 | 10.1 | 10.01 R | 1.0 | 2,981/s | 10.0 / 10.1 / 10.1 | 27 / 95 | 12% | link 19, store 5 | 12, 2, 0, 73, 12 | 11, 3, 2, 71, 13 | 26, 8, 1, 56, 9 | no tail |
| 6,000 | 10.1; 5,950; 30 / 125 | 10.1 | 10.01 R | 1.0 | 5,969/s | 10.0 / 10.0 / 10.1 | 39 / 155 | 18% | link 28, store 7 | 19, 3, 0, 59, 19 | 17, 5, 3, 56, 19 | 32, 6, 1, 32, 29 | no tail |
| 12,000 | 11.0; 10,898; 38 / 572 | 10.1 | 10.01 R | 1.0 | 11,916/s | 10.0 / 10.0 / 10.1 | 45 / 344 | 14% | link 36, outside 9 | 23, 4, 0, 57, 16 | 22, 7, 3, 55, 13 | 38, 6, 1, 27, 28 | no tail |
| **flat out,** 3,072 writers † | 12.2; 20,783; 122 / 487 | 12.1 | 2.14 T | 5.6 | 34,859/s | 12.0 / 12.1 / 12.1 | 75 / 512 | 8% | link 38, store 22 | 36, 4, 0, 52, 7 | 32, 9, 2, 48, 9 | 57, 7, 1, 26, 10 | no tail |
| ... read | 11.7; 21,770; 46 / 236 | 7.4 | 0.85 B | 8.7 | 56,826/s | 5.3 / 6.6 / 7.4 | 33 / 122 | 6% | open 26, read 13 | 60, 3, 0, 32, 5 | 16, 5, 0, 69, 10 | 22, 3, 0, 69, 6 | a slower machine: 28% stolen |
| flat out again ‡ | 12.3; 14,678; 184 / 523 | 12.1 | 1.92 T | 6.3 | 30,835/s | 12.1 / 12.1 / 12.1 | 88 / 362 | 10% | link 45, sequencer 23 | 34, 4, 0, 51, 12 | 29, 8, 3, 53, 8 | 60, 7, 0, 17, 16 | no tail |
| and again ‡ |  | 12.1 | 1.97 T | 6.2 | 30,803/s | 12.1 / 12.1 / 12.1 | 85 / 348 | 14% | link 42, sequencer 20 | 36, 4, 0, 44, 16 | 30, 8, 3, 46, 13 | 63, 7, 1, 19, 11 | no tail |
| one directory for all, 384 writers † | 8.3; 2,963; 91 / 334 | 8.1 | 0.98 T | 8.3 | 3,009/s | 8.1 / 8.1 / 8.1 | 131 / 201 | 8% | open 52, link 28 | 9, 2, 0, 81, 8 | 6, 2, 1, 83, 9 | 30, 4, 1, 26, 39 | no tail |
| ... with `O_EXCL` and a rename † | 9.2; 420; 826 / 1,471 | 8.2 | 0.74 T | 11.2 | 1,991/s | 8.1 / 8.2 / 8.2 | 178 / 362 | 7% | outside 102, open 43 | 13, 2, 0, 77, 8 | 3, 1, 0, 93, 4 | 31, 5, 1, 33, 30 | no tail |
| 960 files of 256 KiB a second † | 20.1; 251; 39 / 136 | 20.2 | 19.99 R | 1.0 | 249 MB/s | 20.0 / 20.1 / 20.2 | 41 / 100 | 11% | link 19, store 19 | 9, 2, 0, 77, 11 | 19, 5, 1, 63, 11 | 18, 6, 1, 66, 9 | no tail |
| ... **one store has a slow disk** | 56.7; 89; 57 / 34,815 | 20.1 | 19.99 R | 1.0 | 251 MB/s | 20.0 / 20.1 / 20.1 | 40 / 106 | 9% | link 19, store 18 | 8, 2, 0, 82, 8 | 18, 5, 2, 66, 10 | 20, 6, 1, 53, 20 | no tail |
| ... read, while it is still slow |  | 5.4 | 0.79 B | 6.8 | 926 MB/s | 3.1 / 4.6 / 5.4 | 9 / 3,196 | 7% | read 199, open 13 | 16, 3, 0, 76, 5 | 11, 5, 0, 72, 12 | 3, 1, 0, 96, 0 | waiting for the slow store |
| 12,000 small a second; **the primary is killed** | 25.1; 11,965; 63 / 2,753 | 25.1 | 25.01 R | 1.0 | 11,975/s | 25.0 / 25.0 / 25.1 | 40 / 1,963 | 10% | outside 123, link 34 | 23, 4, 0, 62, 11 | 21, 7, 3, 59, 10 | 26, 4, 1, 62, 7 | no tail |
| 8,000; **the primary's site is cut off** | 50.1; 7,980; 412 / 2,646 | 50.1 | 50.01 R | 1.0 | 7,979/s | 50.0 / 50.1 / 50.1 | 46 / 2,104 | 9% | outside 82, link 43 | 18, 3, 0, 67, 11 | 17, 5, 2, 71, 5 | 25, 4, 1, 64, 7 | no tail |
| 8,000; **the primary is stopped** for 60% of the time ‡ † |  | 40.1 | 40.01 R | 1.0 | 7,980/s | 40.0 / 40.1 / 40.1 | 105 / 4,181 | 10% | outside 839, sequencer 109 | 16, 2, 0, 72, 10 | 15, 5, 2, 68, 9 | 22, 4, 0, 64, 10 | no tail |
| 8,000; **other programs crowd the primary** ‡ † |  | 40.1 | 40.01 R | 1.0 | 7,981/s | 40.0 / 40.0 / 40.1 | 58 / 1,428 | 10% | outside 83, sequencer 47 | 18, 3, 0, 66, 13 | 18, 6, 3, 66, 7 | 43, 4, 0, 47, 6 | no tail |
| 8,000; **the primary's site is killed** ‡ |  | 25.1 | 25.01 R | 1.0 | 7,960/s | 25.1 / 25.1 / 25.1 | 66 / 2,302 | 10% | outside 191, link 56 | 18, 3, 0, 67, 12 | 14, 5, 2, 73, 7 | 21, 4, 1, 62, 13 | no tail |

† The grid had left out one starved follower for over half of the phase, so a commit waited for two and not three.
‡ The stores were nearly full, with 2 to 10 GiB free.

| processor time | 0.4.0 | now |
|---|--:|--:|
| a store's, s for each GB received: 128 MiB; the job | 7.5; 8.2 | 4.3; 5.7 and 5.8 |
| a mount's, s for each GB saved: likewise | 6.8; 8.5 | 5.1; 7.3 and 7.6 |
| a small save flat out, µs: the sequencer | 46 and 65 | 24 to 30 |
| ... all of the primary | 233 and 321 | 116 to 144 |
| ... the stores | 481 | 331 to 341 |
| ... the mount | 825 | 755 to 847 |
| the most memory that a mount held, GiB | 3.9 | 3.4 |

## The hard cases

| case | 0.4.0 | now |
|---|---|---|
| One store of twelve is held to 15 MiB/s | p99 was 35 s. | **p99 was 106 ms, against 100 without the fault.** That store took 7 MB/s, and a neighbour 55. |
| ... and the files are read while it is still slow | It is not recorded whether the disk was still held. | **p99 was 3.2 s, against 0.5.** The twelve mounts that preferred its site took 3.5 to 5.4 s, and the others 1.6 to 3.1. |
| The primary is killed at 8.5 s, and started 5 s later | A pause of 1.7 s, and a backlog for 8 s more. | A pause of 1.6 s, and a backlog for 2 s more. |
| Its site is cut off from 8.1 s to 38.1 s | A pause of 1.7 s. The sequencer then stayed full. | A pause of 2.0 s, and a backlog for 3 s more. Saves were two-site 4 s after the heal, and all older files 16 s after it. |
| All servers of its site are killed at 8.3 s | | A pause of 1.9 s, and a backlog for 4 s more. Every file was read back while the site was down. |
| It is stopped for 10 ms in every 17, from 8.2 s | | **It handed over after 29.8 s.** For ten seconds the grid made about 4,800 of the 8,000 saves a second. |
| 32 busy programs share its 8 cores, from 8.4 s | | **It handed over after 32.0 s,** as they ended. The grid fell behind for about 6 s. |

## What stands in the way

In order of what each costs the main job.

1. **Bytes: the stores' processors, unevenly used.** The site without the primary still takes in nearly every byte first: in the first job each of its stores sent on 233 MB/s, and each of the others 8.
   They were idle for 14% of the time, and the others for 37%; in the second job, 22 and 34%. By arithmetic, sharing the first hop would gain up to a seventh, which about reaches twice the limit.
   Of the 3.2 cores that such a store kept busy, twinfs had 1.7 and the tunnel 0.6. In a store's profile, system calls were 40%, nearly half of that `pwrite` into the page cache; AES was 13%, and BLAKE3 7%. The disks were about a fifth busy.
2. **The rules for a starved primary did poorly on hosts that all steal.** This is the first time that [they](458-starved-servers.md) met real theft.
   - *Too soon.* Eleven seconds after the start, an idle primary handed over. Its processors were 4% busy and 3% stolen, which the gauge read as 0.40. The server that it chose read 0.01 while idle.
     Under the load of the next five minutes, that one read 0.35 or more in half of the samples, and kept the lease: the one hand-over in ten minutes was spent. An idle server's ratio says little of what it will lose at work.
   - *Too late.* In both faults the gauge passed 0.35 within about 5 s. But it never read above 0.48, and a successor must lose under a third of that. The quietest other read 0.10 to 0.23.
     [The promise](../docs/promises.md) of 20 s is for a grid whose other servers are not starved, so this run neither keeps nor breaks it.
3. **Small saves: the sequencer.** It was 84 to 100% busy in most seconds flat out, and the best second had 43,700 saves. It is only 11% of the primary's profile; runs ahead are 27%, and compaction 15%. The primary was idle for 17 to 26% of the time.
   The first second flat out made only 6,900 to 15,400, which was not traced.
4. **A single-site save still costs the sequencer half as much again, or more.** At 8,000 a second, two servers were each about 42% busy with both sites up. Alone, one was 56 to 76% busy, and the other 65 to 96%, with more stolen.
   The first was full again while the other site caught up. The cause is still not known.
5. **p99 was never within three trips.** It was 65 ms with one writer on each machine, and 95 at 3,000 a second. The largest stage is the commit.
   The rows with one writer, and 6,000 a second, are worse than 0.4.0's. The primary had 18 to 29% stolen in them, so this run cannot tell a regression from theft.
6. **Reads wait for a slow store.** The store sent 54 MB in all, and its neighbour was nearly idle after the first second. The cause was not traced. [Repeats of reads](510-repeating-late-work.md) had not been timed before.
   *Later:* it was [another store](610-reads-leave-a-store-that-lags.md), whose processors were stolen.
7. **A real tree is no faster:** 7.0 s, against 6.1, and 16 times its limit. A file spent 87 of its 140 ms outside the save, and every kind of machine was over half idle.
   One directory for all also stayed at 3,000 a second, where the primary had 39% stolen. With `O_EXCL` and a rename it rose from 420 to 1,991.
8. **A mount's small save is no cheaper on four cores.** It is now the dearest part, at over five times the primary's. In its profile, system calls are 37%, checking the caller's path 11%, and the collector 11%.

The tails of reads are still slow machines. After the cut, one client with 64% stolen took 18.3 s to read what the others read in under 7.
