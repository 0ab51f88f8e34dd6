# 489. Guesses that are evicted unread

## The problem

Each small file that is read pays for fetching four of its neighbours ([91](091-content-cache.md)). That is right while the set fits the cache. A larger set, read in no order, had most of them evicted unread, and was fetched four times a pass.

## What was chosen

Each block that is fetched on such a guess carries its user's `Ledger`. An eviction before any read is a debt. A guess that is read pays off a quarter of its size, and a plain miss a sixteenth.
A user in debt gets no guesses, except after eight files in order of name. Ten idle seconds begin a new ledger. With a disk, a block is wasted only once the disk has evicted it too.

The ledger is for a user and not for a directory, since a training set has a thousand directories and few reads in each.
Nothing is known until the cache is full, so the first pass still wastes up to one cache's worth.

## Figures

`test/caching/measure.py shuffled` has four readers at a centre read 10,000 files of 24 kB, in 100 directories, through a cache of 64 MiB. These are medians of three runs on a quiet machine, with the worst.

| | fetched for each byte read: pass 1 | pass 2 | seconds: pass 1 | pass 2 |
|---|--:|--:|--:|--:|
| before | 3.63 (3.77) | 3.44 (3.48) | 22.7 (23.6) | 21.3 (22.0) |
| the ledger alone | 1.21 (1.22) | 0.96 (0.96) | 26.7 (27.3) | 26.2 (41.3) |
| and files that pass through | 1.20 (1.21) | 1.06 (1.06) | 23.8 (24.1) | 22.0 (22.1) |

**The ledger alone made the readers a fifth slower,** which had not been expected. The wasteful guesses had given some hits. Without them, each file evicted one that was nearer its next use.
So a file that a user in debt has read to its end is now the first to be evicted, and what the cache has stays for the next pass. The time is then within 5% of what it was, for a third of the bytes.

The link was not capped, so four readers gain no time from the bytes saved. A set that fits is fetched once, in 5 s, before and after.
