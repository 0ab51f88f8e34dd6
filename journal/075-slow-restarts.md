# 75. Slow restarts: a cache that was cleared before it was used

*2027-01-05.*

## The problem
Three tests that restart every server failed now and then on two busy cores: a client ran out of patience before any metadata
server answered. Waits had been added to the tests, and one still failed.

## The cause
With the waits taken out and the logs kept, the stores and the witness were listening within 0.4 s, and the metadata servers after up to 14 s.
The first guess was the journal, which fills a 16 MiB segment with zeros and syncs it. A processor profile said otherwise: 39% of the
whole test was the runtime clearing memory for one `make`, the row cache, which is 768 MiB on a large machine.

Go need not clear memory that is fresh from the kernel, so a first start was quick. It does clear addresses that the heap has used before.
That is so whenever a process opens a database again: in these tests, after a disk is mended, and after a database is set aside.
By reading, it is also so at every start with a large cache, as `preferHugePages` takes those addresses first.

## Options
1. **A smaller cache in the tests** would have hidden it.
2. **Map the cache outside the heap.** The kernel would clear pages as they are touched. But a late reader would crash the process
   after the unmapping, and the collector is paced by the heap's size. Not tried.
3. **Make it in pieces of 32 KiB, when first used.** Chosen. A look-up follows one more pointer; that cost was not measured.

## The result
The tests of clocks, with no waits, on two cores shared with four busy loops, ten runs each:

| | runs that failed | seconds until a metadata server listens: median | 9 in 10 | worst |
|---|--:|--:|--:|--:|
| before | 9 | 0.59 | 4.07 | 13.8 |
| after | 0 | 0.29 | 0.67 | 1.14 |

A restart of all servers still takes 1.6 s more before there is a primary. Each voter must wait out a promise that it may have made.

## Later
One of these tests still failed twice in 40 runs on an overloaded machine, with no primary at all. That was [another bug](088-elections-on-slow-disks.md).
