# 260. Striping a stream, and reading further ahead

*2027-01-08.*

**Problem.** One stream from a centre wrote 580 MB/s and read 711; the goals are 1,500 and 2,000. An upload was one connection, with one processor for each step, and every byte past 4 MiB went through the spool.

**Chosen.**
- A mount cuts a growing file into blobs of 16 MiB in memory. Two travel at first, and then as many as take a second, up to eight. Three streams at once may do so; others are spooled as before.
- A stripe's memory is given up only when the ninth needs it. So a file of up to 128 MiB can still be sent again in whole.
- A store gives a later stripe a first window of 8 MiB, and writes all of it past the page cache. It hashes beside the write.
- A reader's window grows with its streak to 64 MiB, within a sixteenth of the cache.
- A mount takes eight processors as a stream begins. Following the load took about a third of a second, by arithmetic.

**Measured** with real packets, on four cores that other tests were also using, with the stores in memory. Those cores carry under 280 MB/s of writes, so the round trip was stretched to 45 ms to make windows matter. Each run had a new grid.
**The goals are not shown, and the changes were not timed apart.**

| MB/s, each run | write: before | after | first read: before | after |
|---|---|---|---|---|
| 1,500 MiB | 143, 119 | 157, 155 | 192, 177 | 253, 303 |
| 512 MiB | 144, 137 | **138, 79** | 162, 129 | 312, 183 |
| 512 MiB at 9 ms, with the cores full | 172, 128, 177 | 149, 160, 166 | 248, 255, 308 | 255, 243, 304 |
| 1,500 MiB on the lab at 9 ms, stripes alone, with the cores full | 245 | 258 | 447 | 464 |

One writer's 2 MiB took 5.1, 4.4 and 5.5 trips before, near, far and at a centre, and 5.1, 5.4 and 6.1 after. That is one run each on busy cores, so hashing beside the write has yet to show a gain.

**A short stream on cold connections may lose.** Its first two stripes took 16 round trips, and each later one may meet a new pair of stores. Keeping a stream to its warm pairs was not built.

**What failed.** A lead of 200 ms never widened on a long path: 82 MB/s, against 107 with a second. Connections were at first taken in turn, which gave 32 stripes 36 cold ones to choose from.

**Processor time did not fall:** 8.3 s a GB to write before, and 9.0 after, in one run each. By the profile, two SHA-256s, four passes of AES, two hops of TCP, two copies into memory-backed files and FUSE's copy come to about 5 by themselves.
Copies within a store are about a tenth of its time. Half of a reading mount's time was one copy, probably into untouched memory, as [the cache now grows](196-fetching-ahead.md). Huge pages under all of it were not tried.

**Costs.**
- Up to 400 MiB of a mount's memory, and 64 blobs a GiB in the catalog. Past 128 GiB a file is not striped, or compaction would begin to merge it.
- A large file lies on more stores. One store's loss then touches more files, and less of each.
- If both copies of a freed stripe are lost before its save, the save fails. That was so only past 1 GiB. So only bytes that a timer saves within seconds are striped: not overwrites, and not the Go client's files.

**Rejected,** by reasoning: one blob over several connections. Its SHA-256 alone stops at 1.6 GB/s, and a retry needs the spool.
