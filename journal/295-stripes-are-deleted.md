# 295. Stripes are deleted

*2027-01-08.*

**Problem.** [Stripes](260-striping-a-stream.md) weakened a promise of 0.2.0 (X2340), [gained no speed](289-speed-with-polling-and-stripes.md), and were a second mechanism beside the spool.

| option | |
|---|---|
| Keep 1 GiB of stripes in memory | 3 GiB for a mount with three streams |
| Spool each stripe too | Both mechanisms stay, and nothing is spared |
| Save before a stripe is freed | A commit for each 128 MiB, and still no gain to pay for it |
| **Delete them** | By `perf`, the spool takes 0.4 s of processor a GB, of about 7 in all |

The code is [a patch](patches/260-stripes.patch). Reading ahead to 64 MiB stays.

**Cost.** An upload is again one connection and one SHA-256. By arithmetic, Linux's default socket buffers hold it to 460 MB/s at 9 ms, as in 0.2.0.
