# 296. What holds a stream back

*2027-01-08.*

**Problem.** One stream from a centre wrote about 520 MB/s, with or without [stripes](295-stripes-are-deleted.md). The goals are 1,500 to write and 2,000 to read. **Both stay missed.**

**Measured** on a 32-core machine, with the lab's link: `dd bs=1M conv=fsync` of 512 MiB, three files on each new grid. Each row adds to the one above. In the first round, the first four rows' processors waited 93 s for a shared host.

| MB/s written | round 1 | round 2 | round 3 | first read, by round |
|---|---|---|---|---|
| the spool alone | 164, 369, 334 | 544, 521, 567 | 536, 544, 532 | 646, 1,176, 1,130 |
| **hashing runs behind (kept)** | 409, 407, 450 | 641, 624, 701 | 599, 641, 730 | 852, 1,257, 1,194 |
| mount and stores take eight processors at once | 396, 486, 498 | 599, 619, 662 | 606, 607, 692 | 773, 1,175, 1,275 |
| timer slack of 1 µs, not 200 | 476, 409, 483 | 602, 602, 718 | 584, 569, 612 | 882, 1,251, 1,205 |
| `GOMAXPROCS=16`, the link too | 537, 486, 544 | 607, 588, 695 | 643, 641, 620 | 1,031, 1,211, 1,263 |
| stores in memory, and no pacing | 452, 246, 271 | 637, 629, 684 | 641, 620, 641 | 962, 1,297, 1,347 |

**The first limit was the store's handler.** It decoded a part, forwarded it, and then waited for its SHA-256 before it took the next. Past 8 MiB, hashing may now lag by eight parts. That costs a copy, and up to 8 MiB at a store.
The later rows were wrong guesses.

**What failed.** The table's build let hashing lag from 128 KiB. On a busy machine, one writer's 2 MiB then took 4.2 and 4.3 trips at the primary's site, against 3.7 and 3.5. Other commits lay between those builds, but saves of up to 8 MiB are left as they were.

**What is left is several serial steps of about one length.** These are single runs on a busy machine, by `perf` or (\*) an execution trace, which counts waits for the host too.

| step | ms a MiB | alone, MB/s |
|---|--:|--:|
| the program's `write`: FUSE and the spool\* | 1.3 | 800 |
| the mount encrypts\* | 0.65 | 1,600 |
| the mount's socket | 0.5 | 2,100 |
| a store receives and decrypts\* | 0.95 | 1,100 |
| the first store's handler: five copies and two checksums\* | 0.9 | 1,150 |
| SHA-256 | 0.65 | 1,600 |
| the quiet machine's one disk, under two direct writers | | 715 to 844 |

Under 1 MiB is queued between most steps, so one's pause probably stops its neighbours. By arithmetic, SHA-256 and six round trips alone hold 512 MiB to 1,400 MB/s.
So 1,500 needs several blobs at once, a cheaper `write`, and contents outside gRPC, together. Stripes were the first alone.

**Processor.** Mount and stores took 5.3 to 7.5 s a GB to write before this change, which spares none, and 2.6 to 5.3 to read. The goals are 5 and 2.2.
In the slowest read, half of the mount's time was page faults, as its cache grew. These virtual machines give free pages back to their host. Reading was not changed.

**Real packets** were tried once, on busy processors and with no run to compare: 342 MB/s written and 498 read, with right contents.
