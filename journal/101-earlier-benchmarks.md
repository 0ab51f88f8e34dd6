# 101. Benchmarks of earlier builds, and why they missed

*2027-01-05.*

**Problem.** The page of benchmarks had grown to three series of runs, on five builds, copied by hand from the output of two Python scripts and
a load generator outside the repository. Nobody could tell the present state from it, or repeat it.

**Decision.** `twinfs-test figures` runs every experiment with the project's own load generator, and adds each run to a CSV file in
[journal/results](results/summary.md). Tables and plots are drawn from those. The earlier runs were entered there under their commits.
The scripts could have been kept, but they were a second language and had no test. Where both generators have measured nearly the same
code, they agree: one writer's median was 12.4 ms with the old one and 12.3 with ours, and p99 at 10,000 files a second was 58 and 56 ms.

This entry keeps what the data files cannot say, and the figures that no experiment now repeats. Runs are in order, with slashes between them.

## How busy the host was

The seconds for which the virtual machine's processors waited for their host:

| series | seconds |
|---|---|
| 3d35acd and 11341d5 | 10 at most, but 347 in the third run of 11341d5, which also had the two long cases |
| small files: ee9fa95; e7607eb | 11 at most; 78 / 3 / 11 |
| large files, tools and metadata: ee9fa95; e7607eb | 50 / 58 / 157; 8 at most |
| a89569a | 19 to 35, but 732 in the third run |
| the link, de9e172 | 37 at most, but 1,103 in the third paced run |
| isolation | 43 in the one run that missed, and under 0.2 in its three repeats. It was as busy for all other loads but the open files and the last |
| 837a0e0 | 8 at most, but 124 in the first run of `recalls` and `crowd` |

## Figures that are not repeated

In e7607eb a save is a committed create, an upload and a committed save. In ee9fa95 a mount answered all plain creates by itself, which was quick,
and [gave wrong answers](073-only-written-bytes-wait.md).

| case | goal | e7607eb | ee9fa95 | Gfarm |
|---|---|---|---|---|
| 10,000 small files a second: p99 with the data folders in memory | | 2,594 / 2,330 / 2,280 | 27.2 / 65 / 58 | |
| open and read at the far site, p50, ms | 1.5 | 2.45 / 2.05 / 2.26 | 1.30 / 1.25 / 1.19 | 67 / 67 / 69 |
| ... at the lease site | | 2.31 / 2.00 / 2.32 | 1.27 / 1.15 / 1.25 | 1.75 / 1.81 / 2.16 |
| burst of 200,000 files of 4 KiB (or 15 s), a second | 16,000 | 6,947 / 7,317 / 6,934 | 17,908 / 17,834 / 17,575 | |
| ... far acknowledgements later than 50 ms | none | no metric | none | |
| ... a mount's peak memory, MiB | 512 | 142 / 142 / 144 | 162 / 163 / 165 | |
| one large file, link uncapped, disk 1,500 to 2,250 MB/s: write | 80% | 305 / 429 / 452 | **523 / 629 / 531** | |
| ... read | 80% | 658 / 610 / 639 | **649 / 805 / 688** | |

For each file, `cp -r` makes 2.06 calls that must commit, `tar x` 2.24 and `rsync -a` 5.24. From the other site their worst runs took 45, 48 and 115 ms a file
(61, 62 and 146 in e7607eb). Gfarm appended 4 KiB and synced it in 0.5 to 1.3 ms, at one site. Offered 14,000 files a second, ee9fa95 saved 13,706 / 13,952 / 13,861.
Flat out, a plain directory took 12,441 / 13,343 / 13,485 small files a second. A project with limits and a trash, which always ran second, took 12,834 / 13,456 / 10,811.

What the gain costs for each census file, with reading it back, at 4,000 a second:

| | e7607eb | ee9fa95 |
|---|---|---|
| processor time of all nodes and mounts, ms | 5.2 / 5.0 / 5.0 | 3.1 / 2.8 / 2.8 |
| written to disk, as charged to the processes, KB | 34 / 35 / 36 | 102 / 102 / 102 |

It costs the link too: 39 KB a file against 13.7, in single runs of an earlier build by each path. The trade-offs, each with its loser's
commit: [contents in the journal](044-inline-data.md), [creating early](037-asynchronous-creates.md),
[the journal crossing twice](038-journal-crosses-twice.md).

## On a busy host

The same rows had run on a89569a, in turn with the baseline and Gfarm. That differs from ee9fa95 only in the listing of a
directory that cannot be searched. **It did worse, and its third run far worse.** The machine's processors waited 732 s for the host in that run,
and 19 to 35 s in the others. The baseline's p99 at 10,000 a second was 2,739, 3,101 and 2,944 ms.

| case | a89569a |
|---|---|
| p99 at 4,000 a second, ms | 21 / 22 / 23 |
| ... 6,000 | **33** / 26 / **34** |
| ... 8,000 | **47 / 38 / 2,635** |
| ... 10,000 | **58 / 49 / 2,410** |
| saved, of those 10,000 | 9,972 / 9,978 / **7,002** |
| one writer, lease site, ms | 12.1 / **12.4** / 12.0 |
| ... other site | 21.4 / **21.7** / 21.5 |
| open and read at the far site, ms | **1.56** / 1.49 / 1.27 |
| burst, a second | 16,291 / 16,355 / 17,495 |
| one directory, lease site, a second | **2,566 / 2,460 / 616** |
| ... other site | **2,656 / 2,400 / 648** |

## Why ee9fa95 missed

The timings by stage in this section were taken on earlier builds.

- **The main number.** A p99 of 27 ms needs nearly every file to go inline in the journal, so each byte reaches the one disk six times:
  850 MB/s at 10,000 a second. A commit's p99 alone was 23 to 29 ms, as it waits for the slowest of four syncs, and a `close`'s was 27 to 40.
  The rest is mostly the first 0.15 s of a run, when the load program [stalls as its table of descriptors grows](059-one-off-stalls.md).
  What was tried: [going inline](044-inline-data.md), [going inline cheaply](044-inline-data.md),
  [fewer wakings](051-thread-wake-ups.md). Separate machines did [no better](122-a-thousand-nodes.md#the-runs-of-earlier-builds).
- **The third run on a busy host.** The grid needs about 16 processors at that rate. When commits are slow, contents stop going inline in the journal: that run
  wrote 37 KB a file and not 115, and was then little faster than the baseline. We take the busy host to be the cause, but did not prove it.
- **One writer** spends about 1.4 ms of its save on a sync and the commit's messages, and 1.4 on seven calls from the kernel and its own request.
- **One directory.** The kernel holds the directory's lock through a look-up and a create, so the rate is set by how fast threads
  wake. Polling for the next call gained nothing.
- **One large file** is written to the shared disk twice, and now reaches 52 to 73% of half its rate. Reads are limited by copying in the mount.
  [What was tried](054-large-file-throughput.md).
- **From the other site** a commit takes two round trips: one to the primary, and one for its journal. So does the `close` of a file
  over 64 KiB, at either site.
- **After its site is lost,** a mount's look-ups cross the link too, under the directory's lock. The two slow runs after other faults were not explained.

## What limited 11341d5

The times are [the stages](../docs/monitoring.md#why-a-save-was-slow) of the saves at p99. [The journal](097-save-latency-by-stage.md) has what was tried.

- **Own directories.** At 10,000 a second, the link stage is 23 to 28 ms and the sequencer's 8 to 32. The grid and its load then keep 19 of the 32 virtual
  processors busy, and a commit that takes 12 ms at 2,000 a second takes 18 at the median. At 20,000, files also stop going inline in the journal, which adds 9 to 12 ms at the stores.
  The 512 callers would need a mean of 25 ms to keep up, so the rest of those seconds is their queue. The sequencer needs about 77 µs a file, which alone rules out 20,000.
- **Shared directories.** The `open` commits too, and takes 16 to 19 ms at p99 at low rates (54 in one run). At 10,000 it takes 31 to 38, and the callers fall behind.
- **256 KiB** is too large for the journal, so its contents cross the link before its record does. [Sending both at once](096-staged-saves.md) was tried and not kept.
  From the other site it has since [become quicker](095-receipts-go-to-the-primary.md).
- **64 KiB, and changes of names,** miss by 0.7 ms at most. All four servers sync to the one disk. These calls were not taken apart.
- **A change of a name from a centre** takes a trip more than an append. We take that for the look-up in a directory that has just changed, and so is not cached, but did not trace it.
- **A large file's first read** now fills the kernel's page cache. On a busy machine it ran at 500 to 590 MB/s that way, and at 915 past the cache. In a write, two thirds of the mount's
  processor time is the kernel's copying: from the program, into and out of the spool, and to the socket.

At 5,000 files a second in own directories, two trial runs gave a p99 of 32 and 49 ms. A large file was written at 68 / 76 / 101% of half the bare disk's rate
(the last when the bare disk was slow), against 72 / 79 / 78 in 3d35acd.

## The link, at de9e172

Pacing cut the bystander's median from 46 ms to 16, and the link carried 1.01 to 1.03 bytes for each byte of file. With loss, a storm's start and its last
files, on one connection each, cost part of the link. Unpaced, a user with 2 streams beside one with 64 got 2 to 4% of it. During a catch-up, live saves kept
100% of their quiet throughput. With 64 writers of 32 MiB files at 2,000 Mbit/s, Gfarm had 3 of 96, 11 of 103 and 28 of 102 files at one site as its writers ended.
