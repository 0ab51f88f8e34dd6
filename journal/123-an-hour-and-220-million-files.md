# 123. An hour of saves and removals, and 220 million files

*2027-01-05.*

Earlier long runs were scripts around short benchmarks, so the grid rested between rounds, and files were removed in bulk by another client.
`twinfs-test bench soak` saves, reads back and removes at one steady rate, all through mounts, and `twinfs-test watch` records every node meanwhile.
[docs/scale.md](171-runs-at-scale-up-to-0.2.0.md) has the figures.

## Answers that could never be used again

One thing grew: the mounts' cache of answers. A recall ends a callback, and the answers that rested on it were evicted when they were
next asked for. But nobody asks about a file that has been removed. So they stayed until the cache reached its bound of 192 MiB, which took a reading mount four
minutes, and would have taken a writing one hours. No answer was wrong, and answers in use were not pushed out.

| option | |
|---|---|
| leave it, since it is bounded | The first choice, after 14 minutes on one machine. It was dropped on seeing that even a mount which only writes grows for hours. |
| each callback lists its items, and a recall evicts them | Exact, but it takes more memory for each item, and a recall of a user's record would evict them all while a change waits. Not built. |
| evict dead items from the back of the queue | One idle live item there stops it. Not built. |
| a hand goes round the queue, four items for each that is added | Chosen. It adds no state to an item, and nothing to a recall. |

Two grids ran side by side on one overloaded machine, once, each with 900 files a second. These are MiB in the sixth minute:

| | before | after |
|---|--:|--:|
| the reading mount: cached answers; resident | 192; 1,266 | 19; 714 |
| the writing mount | 66; 225, and rising | 1; 171 |

That machine was too busy to compare times.

## The hour that was broken

The provider took back the primary and a client after 31 minutes, and one site's stores three minutes later. There was no time for a new hour, so the same grid went on for 27
minutes more. That kept the age of Southmere's servers and stores, and of every database. The mounts were restarted, so that the fix above could be seen at size.
They were `d0aeb5d` with that fix, which is `5af486d`.

The losses showed two costs that a quiet hour would have hidden. Neither was changed.

- **One dead client stops all deletion** until its session ends, since it has not said what it has open. [docs/repair.md](../docs/repair.md) says so, but at 3,600 files a second
  the ten minutes are 28 GiB at each site, and the disks had 18. `session_autoclose` was cut to 45 s, which took a restart of two servers, and the rest of the run had that setting.
  No command ends one session. By reading, if among thousands of clients one is always dying, deletion would run ten minutes late for good, but would not stop.
  Holding back only the files that the client could have opened would be the cure. That was not tried.
- **A server that is away nearly doubles the others' processor time**, from about 250 µs a file to 470. It rose within two minutes, and then only slowly, while the
  database went from 50 MiB to 370 and its debt of compaction to 290. Compacting the index of changed keys is the likely reason, but no profile was read. Only 13 minutes of that were seen.

After the first failover the primary logged that a store lacked 256 copies. That is probably [the false alarm](122-a-thousand-nodes.md) of deletions that the dead primary had not recorded.

## Why the mix has a fixed rate

The earlier runs compared the two sizes flat out, which says how much room there is but not what a user waits. `bench meta --rate` offers the target's 60,000 a second.
Its times run from when a call was due, with 1,024 callers at each site, so a pause of 2 s sets the p99 of its whole three minutes.

A million files were run both before and after, since the hosts were shared. Flat out, the second run was 30 to 64% faster than the first, which is more than most differences between
the sizes. Runs of the two sizes in turn, on machines of their own, would be needed to settle the goal.

## The runs of earlier builds

This is what docs/scale.md said of them. All are of builds before 0.1.0, and "the present build" below is the one of that time.

`twinfs-test load` made the files with the real rules. **Contents are left out**: loaded files have copies in the
catalog, but on no store. Files saved during the runs are real.

Each metadata server had a cache of 3 GiB, and the sites were 9 ms apart. Figures are from single runs.

### Thirty minutes

**The whole grid and its client shared 8 cores** and one disk of a virtual machine (Intel Xeon, 32 cores, 125 GiB), whose other
cores were busy with other work. The kernel's cache held the namespace. The grid had 100 million files, and afterwards a million.
The client repeated a round of about a minute: `bench meta --loaded` on the primary alone, by whole paths; saves of census files
to 64 KiB through a mount; the same reads spread over the servers; and removing what it had saved. One operation in twenty changes
a loaded file, so compaction never rests. The build was commit 592a93b, without cgo.

| the median round (and the range) | 1 million | 100 million | goal |
|---|--:|--:|---|
| saves a second, flat out | 3,600 (2,500-5,000) | 4,100 (3,000-5,100) | within 20%: met |
| p50 at 3,000 saves a second | 25 ms | 21 ms | within 20%: met |
| ... p99 | 175 ms (46-1,061) | 301 ms (52-965) | within 20%: **missed** |
| operations a second, Zipf | 195,000 (167-245) | 133,000 (114-164) | within 20%: **missed**, 32% less; 60,000: met |
| ... uniform | 178,000 (145-221) | 87,000 (61-107) | within 20%: **missed**, 51% less; 60,000: met |
| ... uniform, spread over the servers | 167,000 (137-196) | 88,000 (56-102) | within 20%: **missed**, 47% less; 60,000: met, but for the first round |
| p99 of a read, Zipf and uniform, with 1,024 callers | 11 and 13 ms | 20 and 30 ms | |
| the primary's processor time for one, Zipf and uniform | 20 and 21 µs | 33 and 59 µs | |
| a server's peak memory | 2.4 GiB | 5.1 GiB | 8 GiB: met |
| written by the primary's compactions (and the most it was seen to owe) | 11 GiB (137 MiB) | 9 GiB (233 MiB) | |
| bytes a file on disk, at the end | 131 | 111 | 200: met |
| a killed primary, from its start until in sync, at the end | 1.1-2.0 s | 0.8-1.1 s | 2 s more: met |

Memory is level once the cache is full, and compaction keeps up. **A uniform read still costs nearly three times the processor time.**
The directories on its path are cached, but the file's own entry, inode and layout each lie in a block that has to be read and
decompressed. [The journal](057-a-namespace-larger-than-memory.md) has the profile, and what was tried.

**The p99 of saves grew through the half hour at both sizes**, from about 100 ms to 600 and more. The mounts
[kept every file that they had met](065-forgetting-inodes.md), and saves waited for their garbage collections. They now have the
kernel forget idle files, which needs Linux 6.18. The run with a million files was repeated at commit `722c7b2`, and **its p99 stayed level**.
The run with 100 million was not repeated.

| the median round, in the first, second and last ten minutes | before | after |
|---|--:|--:|
| p99 at 3,000 saves a second | 98, 287, 616 ms | 73, 80, 72 ms |
| ... the worst round | 1,061 ms | 148 ms |
| p50 | 19, 29, 165 ms | 20, 21, 19 ms |
| saves a second, flat out | 4,500, 3,500, 3,500 | 4,300, 4,300, 4,200 |
| the whole machine's load average | 80, 217, 158 | 103, 91, 96 |

The first run had busier neighbours as it went on, so this table overstates the gain; the journal has a closer comparison. After a round,
the writing mount had 168 to 223 MiB resident. The reading one had 187 to 624, unevenly, and the higher figures came later. That was not looked into.

An earlier build, with far fewer cached rows, ran the same rounds **on separate machines**: 8 cores and 32 GiB for the primary, and
half that for the others. The present build has not been run there.

| the median round (and the range), earlier build | 1 million | 100 million |
|---|--:|--:|
| saves a second, flat out | 7,800 (6,300-8,600) | 6,900 (5,400-8,100) |
| p50 and p99 at 3,000 saves a second | 27 and 109 ms (75-236) | 33 and 135 ms (97-240) |
| operations a second, Zipf and uniform | 189,000 and 170,000 | 73,000 and 49,000 |

### An outage of 40 million files

    twinfs-test load 60000000 && twinfs-test load 40000000 --away southmere

This is of earlier builds, on those separate machines. The outage was **made in bulk**: 40 million new files, each short of a copy, went through Northgate's journal while the grid was
stopped. Then Southmere returned under 2,000 saves and 12,000 to 19,000 other operations a second. The second run was of a later build.

| | first run | second run | goal |
|---|--:|--:|---|
| from Southmere's start until saves were two-site | 68 s | 61 s | |
| ... until both its servers were in sync | 70 s | 62 s | |
| files a second | 570,000 | 640,000 | 200,000: met |
| the longest save meanwhile | 187 ms | 136 ms | |
| bytes across the link, for both servers | | 5.1 GB | |
| the primary's peak memory (and Go's share), with 40 million missing copies | 4.5 GiB (0.5) | 4.1 GiB (0.7) | not in proportion: met |
| a returning server's | 0.3 GiB | 0.5 GiB | |

The index of changed keys took 5 GiB of each Northgate server's disk until then. Making the missing copies was not measured, since
there are no contents to copy. Repair's failing attempts raised the p99 of saves afterwards, to 548 ms at worst.
Overwrites send about half as much again as new files.

One of those servers was then emptied. It was rebuilt across the link, with 100 million files, in 83 s. Saves kept their
rate, with a p99 of 62 to 107 ms, but one took 1.0 s, for a reason that was not found.

### 200 million files, and restarts

These too are of earlier builds. The whole grid and its client shared one machine of 8 cores, for a minute, starting with little in the kernel's cache.

| | result |
|---|---|
| loading | 13 minutes; 109 bytes a file |
| the stopped grid, until it is ready | 2.3 s |
| a killed server, from its start until in sync | 0.8 s |
| operations a second, on the primary alone | 18,000 to 30,000 |
| saves a second, flat out | 5,000 |
| the primary's peak memory | 3.7 GiB |

These come from a machine of 32 cores:

    twinfs-test figures many-files full-store

| | 1 million | 100 million | goal |
|---|--:|--:|---|
| longest save when the primary is killed | 1.7-1.8 s | 1.7-1.9 s | 2 s more: met |
| a killed server, from its start until in sync | 0.8-2.4 s | 0.7-1.7 s | 2 s more: met |

A store with 10 million copies, none in the kernel's cache, serves 0.26 s after its start, in 44 MiB. The goal is 10 s.
That figure, the outage of 40 million files and the 200 million were measured before the present cache of rows and the store's present start-up.

### Bottlenecks

| what | what was done |
|---|---|
| Catching up read a block of the namespace for each changed key. | The [index of changed keys](014-index-of-changed-keys.md) holds small values, so it is read straight through. 100,000 changes among 10 million files took 37 s, and now take 1.3 s. |
| One goroutine sorted the journal before a snapshot, and one wrote an import's tables. | Six do each. |
| Under load the journal could wrap during a long export, and so force another, for ever. Found by reading. | The journal may grow to the namespace's size until the server has caught up. Leave disk for that. |
| Each returning server fetched the state across the link. | Two that return within 2 s [share one snapshot](058-snapshot-transfer.md), and it is compressed: a quarter of the bytes. |
| A server outgrew its cache by 2 GiB and more: malloc's arenas with cgo, and the collector without. | [One arena, and a bound on garbage](057-a-namespace-larger-than-memory.md). |
| A server that had a compaction due took 11 to 22 s to start. | None begins until Pebble is open: 0.2 s. |
| A client's reads waited for the disk one at a time. | They go to the pool of readers while the cache is missing: 1.7 times the rate from a cold disk. |
| A path is 19 keys, and the cached rows held few of 1.7 million directories. | A quarter of the cache is now [rows without pointers](057-a-namespace-larger-than-memory.md#rows-for-every-directory), which files that are read once do not push out: about 30% off a read. |
| Reads waited for page tables. | A server with a cache of 1 GiB or more asks for huge pages: about 30% more off. Leave transparent huge pages at `madvise` or `always`. |
| A file that has not been used lately costs up to three blocks. | Nothing. Give servers 16 cores. |
| The cache was 256 MiB on any machine. | It is an eighth of the machine's memory, up to 3 GiB (`cache_bytes`). `twinfs up` keeps 256 MiB. |
| The loader merged all keys on one processor. | It [writes tables side by side](045-namespace-generator.md). |

Extrapolated, not measured: 1.5 billion files take about 160 GB on each server, and an empty one is rebuilt in about 20
minutes. Uniform look-ups would then wait for the disk, unless the machine's memory holds most of that.
