# 450. Where the time goes in 0.4.0

## The question

On one machine, the mounts, the servers and the emulated link share the processors and one disk, so a run there cannot say what limits the main job when each has its own.
With jobs at a centre, under a centre's credential and as an ordinary user: how far is 0.4.0 from the hardware's limit, which machine stops it, and what do the rest wait for?
And what does one slow store, a dead primary or a cut-off site cost?

The smallest grid that can say has 41 machines: four metadata servers of 8 cores, a witness, and twelve stores and 24 clients of 4 cores. [The tool](../docs/job.md) is `twinfs-test job`.

## The answer

**The job took 18.9 and 17.9 s, which is 2.5 and 2.6 times the limit.** Bytes stop at the stores' processors, and small saves at the primary's one sequencer. The clients mostly wait.
Saves have almost no tail, since all wait for the same servers. Reads have one, from slow machines. One store with a slow disk made a job of 20 s take 57.

No save failed. All 1,509,308 files, 109 GB, were read back by another machine, which preferred the other site, and no byte was wrong.

## How it ran

The servers and mounts of 581bf2df ran for ten minutes on virtual machines (AMD EPYC, Linux 7.3). The few fixes that 0.4.0 gained afterwards were not in it.
The paths between the centre and the sites, and from each site to the other and the witness, were set to 9 ms. A connection from a client to a store took 9.8.
The network was tunnels in user space, with packets of 60,000 bytes. TCP was as those machines come: BBR, slow start after idling, and buffers of up to 4 MiB to send and 32 to receive.
That is kinder than [Linux's defaults](452-what-users-meet.md): here 256 KiB took 32 ms after a pause, and there 99.

**Each row is one run, and hosts stole up to 65% of a machine's time. So trust the causes more than the figures.** Small files have the census's sizes, up to 64 KiB, in each machine's own directories.
[The tool's own table](results/job-0.4.0-machines.txt) has every phase, the followers, the disks and the traffic.

| phase | flags of `job save`, on each of 24 clients |
|---|---|
| the job | `--census --size 32MiB --workers 16 --dirs 16 --files 1000` |
| Go's source; 128 MiB | `--tree GOROOT/src --workers 16`; `--size 128MiB --files 8 --workers 4` |
| 2 MiB; 256 KiB | `--dirs 4 --limit 8s`, with `--workers 8`; `--workers 32` |
| small files at a rate; flat out | `--census --size 64KiB --workers 128 --dirs 4`, with `--rate` for 10 s; `--limit 12s` |
| one directory | `--shared --workers 16 --limit 8s`, and then `--publish` too |
| the slow store | `--size 256KiB --workers 64 --dirs 4 --rate 40 --limit 20s` |

## The table

The limit is the greatest of these bounds, and its letter says which. For a phase that ran for a set time, it is the least time for the files that it saved.

- **B, bytes.** Plain TCP carried 5,552 MB/s from these clients to these stores. A save needs two copies, and a read one. The stores' disks could take more than that: 9,901 MB/s together.
- **T, trips.** Each worker's files in turn, at 1.5 round trips each, and its pauses. It leaves out processors, so flat out it is far below what these machines could do.
- **R, rate.** When the last file falls due. Here the percentiles say more: their limit is 1.5 trips, or 15 ms.

*Stolen* is the mean of all machines. The columns for clients, stores and the primary are percentages of their processors up to the 90%: **computing, sending, on disk, waiting, stolen.**
Sending is the tunnels and interrupts. Where the lease moved, the primary is the mean of both servers. *No tail* means that the last ended within 5% of the phase after half had.
The stages are [a save's](../docs/monitoring.md#why-a-save-was-slow): *link* is the commit's way round the followers, and *outside* is look-ups, `mkdir`, renames and the wait for a worker.

| case | took, s | the limit, s | times that | rate | half / 90% / last, s | p50 / p99, ms | stolen | a file waited for, ms | clients | stores | primary | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|---|---|---|
| **the job:** 24,000 files of up to 32 MiB, 20.7 GB | 18.9 | 7.47 B | 2.5 | 1,099 MB/s | 18.6 / 18.8 / 18.9 | 102 / 3,293 | 8% | store 181, link 39 | 13, 4, 0, 75, 8 | 53, 14, 1, 26, 7 | 25, 8, 1, 67, 0 | no tail |
| ... read by other machines | 7.9 | 3.73 B | 2.1 | 2,638 MB/s | 4.3 / 6.5 / 7.9 | 7 / 894 | 7% | read 57 | 36, 7, 1, 47, 8 | 22, 13, 0, 60, 6 | 3, 1, 0, 96, 0 | a slower machine: 43% stolen |
| the job again, 19.4 GB ‡ | 17.9 | 6.97 B | 2.6 | 1,080 MB/s | 16.6 / 17.7 / 17.9 | 37 / 3,196 | 8% | store 175, link 33 | 13, 4, 0, 75, 8 | 53, 13, 1, 24, 9 | 40, 9, 1, 48, 2 | a slower machine: 60% stolen |
| ... read ‡ | 8.4 | 3.49 B | 2.4 | 2,309 MB/s | 4.1 / 6.3 / 8.4 | 7 / 921 | 8% | read 52, open 7 | 25, 6, 0, 58, 11 | 21, 11, 0, 62, 6 | 4, 2, 0, 93, 1 | a slower machine: 63% stolen |
| Go's source, 11,478 files | 6.1 | 0.44 T | 13.8 | 1,877/s | 4.2 / 5.7 / 6.1 | 122 / 664 | 4% | outside 109, link 21 | 10, 2, 0, 82, 6 | 3, 1, 0, 95, 1 | 28, 9, 1, 63, 0 | more work: 8.6 MiB against 4.9 |
| ... read | 1.1 | 0.02 B | 48.1 | 10,395/s | 0.7 / 1.1 / 1.1 | 16 / 98 | 4% | open 14, read 9 | 13, 2, 0, 80, 5 | 5, 2, 0, 92, 1 | 15, 5, 0, 79, 0 | more work, and 36% stolen |
| 192 files of 128 MiB | 19.8 | 9.28 B | 2.1 | 1,304 MB/s | 19.0 / 19.4 / 19.8 | 8,645 / 14,649 | 6% | write 5,732, mount 1,889 | 11, 3, 0, 81, 5 | 57, 14, 0, 19, 9 | 3, 1, 0, 96, 0 | no tail |
| ... read | 10.7 | 4.64 B | 2.3 | 2,399 MB/s | 5.6 / 8.5 / 10.7 | 2,325 / 7,984 | 4% | read 2,563 | 31, 6, 0, 60, 3 | 22, 12, 0, 59, 6 | 2, 1, 0, 97, 0 | waiting for others: the nine last all preferred a site where one store had 43% stolen |
| all read the same eight | 8.0 | 4.64 B | 1.7 | 3,227 MB/s | 6.6 / 7.0 / 8.0 | 2,619 / 6,288 | 5% | read 2,705 | 26, 8, 0, 59, 6 | 23, 13, 0, 60, 4 | 3, 1, 0, 96, 0 | a slower machine: 54% stolen |
| 2 MiB, for 8 s | 8.4 | 3.16 B | 2.6 | 1,048 MB/s | 8.4 / 8.4 / 8.4 | 327 / 1,147 | 6% | store 252, permit 67 | 9, 4, 0, 81, 6 | 48, 13, 8, 25, 6 | 16, 7, 1, 77, 0 | no tail |
| 256 KiB, for 8 s | 8.3 | 2.37 B | 3.5 | 788 MB/s | 8.3 / 8.3 / 8.3 | 222 / 631 | 7% | store 179, link 52 | 19, 4, 0, 70, 8 | 41, 11, 3, 39, 6 | 34, 8, 1, 54, 2 | no tail |
| small files, one writer on each | 8.0 | 5.99 T | 1.3 | 1,110/s | 8.0 / 8.0 / 8.0 | 20 / 46 | 3% | link 18 | 5, 1, 0, 90, 4 | 2, 1, 1, 97, 0 | 19, 7, 1, 73, 0 | no tail |
| 256 KiB, one writer, pauses of 0.5 s | 5.6 | 5.15 T | 1.1 | 43/s | 5.4 / 5.4 / 5.6 | 32 / 75 | 1% | link 24, store 6 | 1, 0, 0, 97, 1 | 2, 1, 0, 97, 0 | 4, 1, 0, 95, 0 | no tail |
| 3,000 small files a second | 10.1 | 10.01 R | 1.0 | 2,983/s | 10.0 / 10.0 / 10.1 | 25 / 93 | 5% | link 23, outside 4 | 9, 2, 0, 82, 7 | 4, 1, 1, 93, 1 | 36, 9, 1, 50, 3 | no tail |
| 6,000 | 10.1 | 10.01 R | 1.0 | 5,950/s | 10.0 / 10.0 / 10.1 | 30 / 125 | 7% | link 23, outside 5 | 16, 3, 0, 71, 10 | 14, 5, 3, 75, 3 | 41, 9, 1, 48, 2 | no tail |
| 12,000 | 11.0 | 10.01 R | 1.1 | 10,898/s | 10.0 / 10.1 / 11.0 | 38 / 572 | 8% | link 31, outside 23 | 22, 4, 0, 65, 9 | 24, 9, 4, 54, 9 | 54, 9, 1, 36, 1 | a slower machine: 65% stolen |
| flat out, 3,072 writers | 12.2 | 1.34 T | 9.1 | 20,783/s | 12.2 / 12.2 / 12.2 | 122 / 487 | 7% | sequencer 70, link 34 | 25, 4, 0, 63, 8 | 27, 9, 3, 55, 7 | 71, 9, 0, 18, 1 | no tail |
| ... read | 11.7 | 0.59 B | 19.8 | 21,770/s | 4.2 / 6.5 / 11.7 | 46 / 236 | 6% | open 37, read 19 | 42, 2, 0, 48, 7 | 11, 4, 0, 81, 4 | 9, 2, 0, 89, 0 | a slower machine: 60% stolen |
| flat out again ‡ | 12.3 | 0.94 T | 13.0 | 14,678/s | 12.2 / 12.2 / 12.3 | 184 / 523 | 8% | sequencer 116, link 39 | 20, 3, 0, 65, 11 | 21, 8, 3, 64, 4 | 69, 9, 1, 19, 3 | no tail |
| one directory for all, 384 writers | 8.3 | 1.49 T | 5.6 | 2,963/s | 8.1 / 8.2 / 8.3 | 91 / 334 | 6% | outside 49, open 38, link 22 | 10, 3, 0, 78, 8 | 2, 1, 0, 94, 2 | 37, 9, 0, 53, 0 | no tail |
| ... with `O_EXCL` and a rename | 9.2 | 0.16 T | 57.0 | 420/s | 8.7 / 8.8 / 9.2 | 826 / 1,471 | 3% | outside 796 | 5, 1, 0, 89, 4 | 2, 0, 0, 95, 3 | 20, 8, 1, 71, 0 | a slower machine: 38% stolen |
| 960 files of 256 KiB a second | 20.1 | 19.99 R | 1.0 | 251 MB/s | 20.1 / 20.1 / 20.1 | 39 / 136 | 5% | link 20, store 19 | 8, 2, 0, 86, 4 | 18, 5, 1, 68, 7 | 19, 8, 1, 71, 1 | no tail |
| ... **one store has a slow disk** | 56.7 | 19.99 R | 2.8 | 89 MB/s | 55.6 / 56.7 / 56.7 | 57 / 34,815 | 3% | store 2,918, outside 2,019 | 4, 1, 0, 93, 3 | 8, 2, 2, 84, 3 | 9, 4, 0, 86, 0 | no tail |
| 12,000 small a second; **the primary is killed** | 25.1 | 25.01 R | 1.0 | 11,965/s | 25.0 / 25.0 / 25.1 | 63 / 2,753 | 8% | outside 481 | 21, 4, 0, 68, 7 | 24, 8, 4, 56, 8 | 34, 5, 1, 58, 3 | no tail |
| 8,000; **the primary's site is cut off** | 50.1 | 50.01 R | 1.0 | 7,980/s | 50.0 / 50.1 / 50.1 | 412 / 2,646 | 8% | outside 349, sequencer 134 | 16, 3, 0, 72, 10 | 18, 6, 2, 70, 4 | 30, 4, 0, 62, 4 | no tail |

‡ These ran last, with the lease at the other site. By their end the stores were nearly full, with about 5 GiB free.

## What stands in the way

- **Bytes: the stores' processors.** In the job, the stores at the site without the primary took in nearly every byte first, and sent it on. They were idle for 15% of the time, and the others for 32 to 36%.
  twinfs took 7.5 to 8.7 s of a store's processors for each GB that it received, and 6.8 to 9.1 s of a mount's for each GB saved. In the job, the stores' disks were under a third busy.
- **Small saves: the sequencer.** It was 96% busy at 20,800 a second, and 95% at 14,700 on another server. A save took 46 and 65 µs of it, and 233 and 321 µs of all the primary's processors.
  In the first run the mount took 825 µs, the three followers 183, and the stores 481.
- **p99 was never within three trips.** It was 46 ms with one writer on each machine, and 93 at 3,000 a second. The largest stage was the commit.
- **A real tree, and one directory for all, wait outside the save.** Every kind of machine was over half idle. A file of the tree spent 109 of its 146 ms there, and one that was renamed 796 of 834.
  That is probably the kernel's lock on the directory, held across a trip by each `mkdir`, exclusive create and rename. This run did not measure that.
- **A mount that had read much held 3.9 GiB,** on a machine of 16.

## The hard cases

| case | what happened |
|---|---|
| One store of twelve was held to 15 MiB/s | p99 went from 136 ms to **35 s.** The store took its full share, 43 MB/s, for about 12 s. Then its backlog held up every mount, and the grid fell to a third of the rate. For the last 20 s the other stores that were looked at received nothing, while that one wrote 60 files a second. |
| The primary was killed at 8.8 s, and started 5 s later | No file ended for 1.7 s. The new primary's sequencer was then 93 to 100% busy, and the backlog was gone 8 s after the pause. The followers had 20% stolen. |
| The primary's site was cut off from 8.6 s to 38.6 s | No file ended for 1.7 s. **The new primary's sequencer then stayed full at 8,000 saves a second,** with at most 11% stolen during the cut, and p50 was 412 ms. With both sites up, 12,000 had filled 74% of the first primary's. Saves were two-site again 4 s after the heal. |

The last is new, and its cause was not found. That server later made 14,700 a second with both sites up, so a single-site save seems to cost its sequencer about twice as much.

## Beside 672658a4

Machines of the same sizes had run 672658a4, with other scripts and on other hosts, where a trip was 12 ms and plain TCP carried 4,200 MB/s. The job then took 16.5 s for 18.6 GB, or 1,130 MB/s, against 1,090 now.
Flat out it made 18,100 and 27,500 a second, and the slow store's job took 54 s. The causes are the same. With two runs of each on such hosts, nothing can be said of a change in speed.
The job was then 1.9 times its limit. It is further from it now because the network was faster, and twinfs was not.
