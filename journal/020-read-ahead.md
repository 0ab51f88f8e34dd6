# 20. Reading ahead, and files that were written at random

*2027-01-04.*

Blobs never change, so blocks of them can be cached with no invalidation. The
first design had two caches: 1 MiB blocks fetched up to 16 MiB ahead of a
sequential reader, and 64 KiB blocks for everything smaller. It read a 2,500 MiB
file at 840 MiB/s, in a process of 233 MiB.

All figures here are single runs of one reader, asking for 128 KiB at a time, on
a 32-core machine that other work kept at a load of 80 to 180. They show which
design is worse, and are no benchmark.

It failed on a file of 300,000 writes of 512 bytes in random order: reading its
150 MB did not finish in 20 s. We had guessed that the block cache would help a
fragmented file. But after random writes, what is near in a blob is far away in
the file, so each 512 bytes fetched 64 KiB that was evicted before its next use.

| design | 100,000 random writes of 4 KiB, read in order |
|---|---|
| fetch each scattered piece exactly, in parallel, when it is asked for | 14 MB/s: one round trip for each read |
| also fetch them ahead, in 4 KiB blocks | 98 MB/s |

So there are three caches, and a 64 KiB block is fetched for scattered pieces only
if they use a quarter of it. That is the case when several writers interleave
their records, since each one's blob is then read in order.

**Later.** The three sizes of block now share [one cache](091-content-cache.md).
