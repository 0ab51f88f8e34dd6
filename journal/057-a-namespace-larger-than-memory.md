# 57. A namespace larger than memory

*2027-01-04.*

Three minutes at 100 million files, on a machine of 32 cores, had looked nearly as good as a million. Thirty minutes on
separate machines of 4 and 8 cores showed four things. [Entry 123](123-an-hour-and-220-million-files.md#the-runs-of-earlier-builds) has that build's figures, and [docs/scale.md](171-runs-at-scale-up-to-0.2.0.md#many-files) the latest.

## Memory beyond the cache

A server had reached 5.3 GiB with a cache of 3. There were two causes, one for builds with cgo and one for builds without.
Uniform look-ups among 60 million files, on 8 threads, gave these resident sizes after 40 s:

| build | GiB | |
|---|--:|---|
| cgo, with glibc's default arenas | 5.3; 4.7 on another machine | still growing |
| cgo, two arenas | 3.7 | still growing |
| cgo, one arena | 3.4 | level |
| no cgo, with garbage held to 26% | 4.6 | level |

With cgo, blocks come from malloc, and a freed one returns to the arena that it came from. One arena cost no speed that
these noisy machines could show, but that was 4 cores, and its lock has not been measured on many more. Another allocator
would have been a new dependency in C.

Without cgo, which is how the binary is deployed, the cache is on Go's heap. The collector would let that double, to
nearly 8 GiB. Garbage is now held to 1 GiB, or a quarter of the heap if that is more. The collector then took 11% of the
primary's processor time under uniform reads.

## Reads that waited in line

A read that came alone was answered on its stream's goroutine, to spare a hand-over. Most reads come alone, even from a
busy client. So a server with four busy clients had four disk reads in flight. It now hands them over while more than one
in five is slow. With 200 million files and the kernel's cache emptied, two runs each:

| | operations a second |
|---|--:|
| before | 7,400; 5,600 |
| reads handed over | 11,200; 10,500 |
| rehearsals of changes too | 12,100; 11,400 |

The first guess had been that the sequencer waited for the disk, and a pool of goroutines was written to *rehearse*
changes: to read their keys into the cache beforehand. But changes took 11 ms in all six runs. The last row gains too
little to pay for that pool, which was dropped. It may yet matter for a load that is mostly changes to cold files, which
was not run.

## A restart that waited for a compaction

After the long outage, a server took 11 to 22 s to start. Pebble's Open begins any compaction that is due, and then waits
for it before it looks for obsolete files. A freshly loaded namespace has none due, so the earlier runs never saw that.

A concurrency of zero during Open would divide by zero in Pebble, and its default scheduler cannot be wrapped. The database
now has a scheduler of its own, which grants nothing until Open has returned. The same disk then opened in 0.2 s. A
store's index is opened the old way; it is far smaller, and was not measured with a compaction due.

## The cost of a look-up

A whole path is 19 keys. At a million files the database's cache of single keys, its *rows*, holds most of them. At 100
million they cannot, and the profile puts half of all time in Pebble's Get. It is spread thin, much of it in comparisons
and counters that wait for memory: reading and decompressing blocks is only 12%.

Processor time for one look-up, among 10 million files with the cache scaled down, on a busy machine:

| | microseconds |
|---|--:|
| (a million files, all cached) | 34-37 |
| before | 74-79 |
| a tag in each slot, to spare reading another key's row | 73 |
| a row in use gets a second chance | 64 |
| a key is kept only when it is missed twice | 66 |
| either, with four times the rows | 56-67 |
| missed twice, with sixteen times the rows | 57 |

The second chance was kept, with twice the rows. Waiting for a second miss would have undone rehearsals, and more rows are
more work for the garbage collector. Transparent huge pages, set to `always`, took another test from 76 to 63. None of
this comes near the goal. Fewer keys on a path would: a directory's rights could be kept in its entry. That changes the
format, and was not tried.

## Rows for every directory

The mistake above was to count rows in hundreds of thousands. A hundred million files have about 1.7 million directories, with two
keys each, and those come to only some 200 MB. What limited the rows was their form: two objects each, for the collector to follow.

They are now packed into buckets of 1 KiB, which hold no pointers, and take a quarter of the cache. A bucket has a mutex, and a
hit copies its value out. The old rows needed neither. Eviction is SIEVE within the bucket: a new row is always taken, as
rehearsals need, but goes first unless it is used. Fewer keys on a path were then not needed: with the block cache cut to
640 MiB, an operation read 1.04 blocks, where the files' own keys account for about 1.06.

What remained still waited for memory, so the server now asks for huge pages. Go has no setting for that. Advice given after the
heap has grown would come too late for pages already touched, so it is given at the start, for an array that is then dropped.
In the long run 4.3 of a server's 5.0 GiB were in huge pages, from the first minute to the last. A fault may wait for the kernel
to compact memory, which was not measured, so a cache under 1 GiB does without.

A whole grid and its client on 8 cores of a busy machine, with 100 million files. The primary's microseconds for an operation:

| | uniform | Zipf |
|---|--:|--:|
| before | 109 | 78 |
| packed rows | 79; 84 | 54; 54 |
| and huge pages | 57 | 37 |
| ... with 640 MiB of blocks, not 2,304 | 59 | 35 |
| ... and memtables of 8 MiB, not 64 | 55 | 39 |

Blocks hardly matter while the kernel holds the files. They were left their share, for indexes and for machines where it does not.
Blocks of 4 KiB in place of 8 gave 40, 48 and 40 against 43, 44 and 44, among 10 million files with the cache scaled down, and
2 KiB gave 45. That is within the noise, and would double the indexes, so the size stayed.

Later, on the aged grids with the machine busier, the two builds ran in turn, twice each:

| the primary's microseconds | before | after |
|---|--:|--:|
| 100 million, a uniform operation | 124; 124 | 72; 79 |
| ... `stat` of a random file through a mount | 461; 446 | 342; 366 |
| 1 million, a uniform operation | 40; 41 | 21; 23 |
| ... `stat` | 188; 217 | 120; 186 |

Saves did not change: with a cache of 256 MiB, 447 to 486 µs each against 453 to 480. The price is memory that a small namespace
did not use before: 2.2 GiB against 0.8 with a cache of 3, and 60 MiB more with 256.

**The goal of 20% is still missed**, since a million files gained as much. Half of the time is still in Pebble's Get, now for
the file's own keys: a tenth of all time to decompress, 7% each to read and to allocate, and most of the rest in its cache and
upper levels. Keeping a file's inode and layout in its entry would make three blocks one. That changes the format, and hard
links and look-ups by number would need a second path. It was not tried.
