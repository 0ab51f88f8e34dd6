# 319. Five hundred million files

*2027-01-08.*

**The question.** The largest namespace had been [220 million files](171-runs-at-scale-up-to-0.2.0.md#many-files). At 500 million, does the mix of 60,000 operations a second keep its p99 within 25% of a million files', and do a restart and a failover take no longer?

**Method.** One machine of 32 cores and 125 GiB ran `twinfs up --set=cache_bytes=3GiB --set=store_gone_after=24h`. Commit 4ae41132 loaded the files, in 34 minutes, and 2346cb3f served them.
They took 51.4 GB, or 103 bytes each, in tables that the four servers shared. **The tables were in memory,** as the disk had no room, so no read waited for a disk. Loaded files have no contents, and no saves ran beside the mix.

    twinfs-test load 500000000
    twinfs-test bench meta --keep --loaded 500000000 --files 2000 --dirs 100 --rate 60000 --limit 20s     # three times in a row
    twinfs-test bench failover kill-primary --trials 3

| | 1 million | 500 million |
|---|---|---|
| from a stopped grid until both sites are in sync, s | 2.5 | 2.5 |
| a read's p99, ms: first, second and third run | 48, 9.6, 8.8 | **471**, 10.0, 7.6 |
| a change's | 94, 32, 31 | **526**, 37, 22 |
| longest write when the primary is killed, s | 1.85, 1.89, 1.91 | 1.84, 1.93, 1.85 |
| peak memory of a server that was not killed, GiB | 1.9 | 4.1 |

No call failed, and every answer was checked. **The goal is met once the caches are warm, and missed tenfold in the first 20 s after a start.** We did not find what takes that time; opening the tables and reading their indexes is the guess.
The two sizes ran one after the other, and not in turn.

**Earlier runs,** of 4ae41132 on a busier machine, gave these p99s of reads. A million files: 21, 9.3 and 9.1 ms; and, beside the larger grid by mistake, 218, 10.0 and 9.0. 500 million: 498, 8.9 and, beside the smaller grid, 15.4.

1.5 billion files would take 154 GB, and were not run.
