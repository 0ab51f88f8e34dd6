# 59. Four stalls that each happened once, and set a run's p99

*2027-01-04.*

At 7,000 census files a second, most half seconds had a p99 of 22 to 27 ms, yet a run of 6 s had 35 to 49. One stall of 60 ms is
enough for that. Percentiles over a whole run had hidden this, so saves were timed in slices, and every node logged its slow
steps against one clock. Figures are from a virtual machine of 32 cores, three runs each unless it says otherwise.

| when | what it was | what was done |
|---|---|---|
| About 2 s into the load, in 11 runs of 12: commits of 60 to 80 ms. | Starting a journal file took 30 ms, with the data in memory too. It was `open`: Linux doubles a full table of descriptors, and waits for every processor first. | Each node widens its table as it starts. The next 12 runs, on a busier host, did not show it. |
| A mount's first create. | It waited for the mount's session to be committed, holding the directory's lock. | A mount opens its session as it starts. |
| The first 15 ms in a directory that mounts share. | The first name from a second mount ended the [delegation](037-asynchronous-creates.md) by writing the directory's inode. Every look-up there then waited for that commit, and all leases through it were recalled. | The mark that ends a delegation now has its own key, which only the maker's lease depends on. |
| After any hiccup of 70 ms, in 2 of 6 runs on a new grid at 10,000 a second. | The [admission control](044-inline-data.md) took it for a slow disk, and sent a third of the saves by the stores for the rest of the run: p99 63 ms, against 39 in the next run on that grid. | Admission control waits for six late ticks, and forgets one each second. A slow disk is found an eighth of a second later. |

The last three were changed together, in a build that also had timing probes. With them, p99 at 5,000 a second was 29, 29 and 29 ms, against 55, 36 and 34. At
7,000 the first stall hid any difference.

Moving the mark opened a hole, found by reading and then shown by a test. Waiting for the inode had also covered a follower that
restarted with the mark in its journal, uncommitted. Its table of leases knew nothing of that record, so it could lease a delegation
that the commit would not recall. A server now leases nothing until the records that it started with are committed.

## The load has the same stall

A program with hundreds of threads in `open` outgrows its own table, and the threads that then wait all arrive together and outgrow
the next. At 10,000 files a second that made opens of 110 to 125 ms in the first 50 ms of a run, against 20 to 45 with the table widened
beforehand. `twinfs bench` now widens its own. Other programs do not, and a mount can do nothing for them but answer opens soon.

## Wrong guesses

- That the stall at 2 s was Pebble's first flush, or the disk.
- That delegation had nothing to do with the slow start. An [earlier trial](051-thread-wake-ups.md) without it showed no gain, but the load's own stall was in that one too.
- That two processors for each mount from the start would help. p99 at 5,000 a second was 32, 26 and 25 ms, and at 7,000 no better.

The first 45 ms are still slow, with a median of about 28 ms. The load is starting its threads then, and a new mount is touching its heap
for the first time: 1,000 page faults in each 30 ms.
