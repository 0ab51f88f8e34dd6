# 610. Reads leave a store that lags

*2027-01-10.*

**Problem.** [On 41 machines](505-where-the-time-goes-in-mid-round.md), reads beside a store with a capped disk had a p99 of 3.2 s, against 0.5.

## It was another store

The capped store had only a thirtieth of its site's files, and [repeats](510-repeating-late-work.md) cover that. But all 64 readers of a mount were waiting throughout. The machines' samples show for what:

| store of that site | MB sent in each second | stolen, % |
|---|---|---|
| the one with the capped disk | 8, 36, 9, 4, 3, 0 | 0 to 2 |
| a usual one | 40, 489, 54, 33, 23, 0 | 0 |
| **a sixth** | 2, 59, 57, 100, 257, 72 | **41 to 72** |

Its host stole most of its time, and it had a full share of the files. By the code, three rules then failed together:

- A sixth of all reads is far beyond a ration of one in sixteen.
- It is also beyond an eighth, so that store's own times became the quantile by which a read is late.
- Reads go round a store once three in a row have been overtaken. But it still finished many, and each cleared its record.

The first attempt to reproduce it used a slow disk, and failed: that finishes so few reads that the record stands.

## Chosen

A read is **left behind** once another of its size has ended, which began over twice the median and 30 ms after it. A client's own pause or queue does not do that, and one slow store does not move the median.
Three in a row make a store *lag,* for 0.1 s for each and 2 s at most. New reads then go to the other copy, and those that wait are repeated with no ration. A store at the other site is not judged so, since it may only be far.

A read now also becomes late by times that were learnt after it began. A new mount's first reads were never repeated.

**Only reasoned.** A store could decline reads as it does uploads, but its disk's gauge does not see theft. A ration for each store would leave the quantile raised.

## Measured

`reads` in [the driver](drivers/slow-machines), on four cores of a busy machine. 128 readers read 2,000 files of 256 KiB through two mounts, and one store of twelve has a path of 80 Mbit/s. Three runs of each build, in turn. Every byte was checked.

| | before | after |
|---|---|---|
| healthy: all, s | 2.5, 1.8, 2.4 | 2.3, 1.8, 2.4 |
| ... p99, ms | 1,064, 558, 1,061 | 999, 610, 861 |
| with the slow store: all, s | 4.2, 3.2, 7.2 | **2.3, 3.3, 2.4** |
| ... p99, ms | 1,463, 1,079, 3,660 | **998, 1,209, 828** |

The cores were full, so these are noisy, and the second run gained nothing. With 32 readers neither build waited for that store, in two runs each.

**The cost.** On a healthy grid with full cores, 64 readers at a site read 393 MB of such files. Before, 21, 17 and 13 MB of it crossed the link; after, 6, 4 and **82.** For four streams of 128 MiB it was 6, 0 and 6 MB, and then 14, 5 and 0.

**Left.** It has not run on separate machines, nor against stolen processors. A relay's fetches follow only the primary's marks.
