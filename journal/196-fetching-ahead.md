# 196. Fetching ahead by stride and down a tree, into a cache that fits

*2027-01-08.*

**Problem.** At a centre, a walk paid several trips for each directory, and a strided reader one for each read. A random reader fetched 16 times what it used. The cache, at 128 MiB, was smaller than one import of scipy.

**Chosen.** Each policy is a state machine in `files/fetch`, with no I/O.

- *Strides.* Three runs at a steady distance begin one, though a few other reads come between. The distance may be off by 16 KiB, since libraries round to pages.
- *Scattered reads.* After 32 jumps a reader gets blocks of 4 or 16 KiB. Once it has jumped as often as the file has blocks of 64 KiB it gets those again, so a small database pays at most twice the trips that it did.
- *Walks.* Each listed directory that was foreseen pays for four more listings. Two siblings have their parent listed. A user who has been reading half the small files that they meet gets them at the listing.
- *The cache* takes an eighth of the machine or its control group, up to 8 GiB, and shrinks to keep a fifth available.
- *`twinfs warm`* reads through the kernel, so it needs no protocol and no rights of its own.

**Measured** at 9 ms, on four busy cores, once each unless more are given. Trust the counts. Each row is moved by one change alone.

| | change | before | after |
|---|---|--:|--:|
| 500 reads of 8 KiB, a megabyte apart | strides | 5.5 s; 500 misses | 0.25 and 0.28 s; 5 |
| 400 random reads of 4 KiB (1.6 MB) | scattered | 25.2 MB | 3.6 MB |
| 2,000 small files in 40 directories | walks | 4.4 s; 80 misses | 2.5 s; 2 |
| `tar` of Python's library | walks | 4.7 s; 178 misses | 2.8 s; 20 |
| `ls -lR` of it: first; again | walks | 3.5 and 5.1; 1.9 s | 1.4; 0.95 s |
| 512 MiB again | the cache | 404 MB fetched | none |
| 512 MiB, first: the mount's processor time | the cache | 0.8 and 1.1 s | 0.8 s four times, and 1.3 |

**What failed.** An uneven stride that is planned once drifts, as its first steps are rounded: that gave 46 misses and 0.67 s. It is now planned again while it is young.
A window of 16 MiB cannot carry 2 GB/s at 9 ms. But with `maxAhead` at 48 MiB, 512 MiB took 1.0 to 1.9 s, against 1.3 to 1.5, in four runs each. Four cores were the limit, so it stays until a quiet machine can tell.

**Left.**

- Python's first start hardly gains: 2.2 s, then 2.0. About 95 of its calls wait for a trip, half for names and half for the first files of each `__pycache__`, which it never lists.
- Strides within 16 times the read count as in order, as before. That is quick, but one variable of eight in an HDF5 file fetches all eight.
- A mapping that is touched at random still fetches a megabyte a fault, as the mount widens the kernel's read-ahead to that. At 128 KiB, 300 faults fetched 55 MB in place of 300, in the same time.
  A cached pass over a mapping then took 0.64 and 0.70 s, against 0.56 and 0.58. It was left, as older kernels send all reads that way, and those were not timed.
- A first pass over a large file now takes fresh memory for each block, where it reused the last.
