# 106. The cost of a save

*2027-01-05.*

**Problem.** At 10,000 small files a second, p99 was 56 to 139 ms with each mount in its own directories, and the grid fell behind in shared ones.

**How we found where.** With the data folders in memory the grid was hardly quicker, and still saved only 11,000 a second, so the disk was not the first limit.
The slowest saves waited 15 to 50 ms for the sequencer. Turning the collector nearly off made that *worse*, which pointed at fresh memory. A profile of the
kernel put 38% of a mount's time, and 30% of a follower's, in waking threads and switching to them, and 7 to 9% in the sleeps of Go's monitor thread.

| change | why |
|---|---|
| Sockets and `/dev/fuse` are read and written without telling Go's scheduler (`base/nonblock`). | It takes any call for one that may block, and after 20 µs hands the processor to another thread. A write that wakes its reader takes that long on a virtual machine. |
| The overlay puts keys in order only when a scan needs them (`metadb/overlay.go`), and a record's keys are not sorted. | The two were 15% of the sequencer, and most keys are never scanned. |
| Every busy node's heap is on huge pages (`procs.PreferHugePages`). | Only a metadata server with a cache of 1 GiB had them. The sequencer mostly waits for memory. |
| Sleeps may end 200 µs late (`procs.RelaxTimers`). | The runtime sleeps for 3 and 20 µs at a time, and each timer is a call to the host. |

Single runs of 6 s at 10,000 a second in own directories, on a quiet machine of 32 virtual cores. Each row includes those above it.

| | p50, ms | p99 | µs a file: primary | followers | mounts |
|---|--:|--:|--:|--:|--:|
| before (three runs, of 4 and 12 s) | 20.5 to 27.8 | 65 to 139 | 408 to 459 | 377 to 406 | 671 to 701 |
| the first two changes | 17.7 | 56 | 389 | 339 | 512 |
| huge pages in metadata servers | 17.2 | 42 | 368 | 315 | 497 |
| ... and in all nodes | 17.2 | 33 | 383 | 323 | 504 |
| sleeps 500 µs late | 17.6 | 32 | 331 | 276 | 419 |

200 µs was kept, since a goroutine that waits to be stolen is also that much later.

## Then the disk

In shared directories a file is two commits, and 512 callers keep up with 10,000 a second only while those take under 51 ms in all. So small things decide it.
The median followed the journal's mean sync: 36 ms at 1.0, 43 at 1.5 and 47 at 2.0, and 31 with the data in memory. These are single runs of 6 s, on a host that was busy in some.

| | p99, ms |
|---|---|
| with the changes above (some runs with the settings of the next section) | 78 to 1,149 |
| a new segment of the journal does not wait for a sync of its directory (`metadb/journal/files.go`) | 66, 74, 102 |
| a journal of 1 GiB for 256 MiB: segments are twice as long, and Pebble is not made to flush every second | 71 |

The first is kept. **The second was a mistake.** It was chosen on one run at one rate. At 2,000 a second it gave a p99 of 41 to 50 ms in own directories, where there had been 21,
and the disk took 10.7 times the files' size and not 6.7. We take the cause to be the filling of longer segments with zeros, which stops only at higher rates. It is in 8af64b3, and 7e0df17 took it out. That gave 19 ms again, in two runs of three.

In turn with 8af64b3, on a busy host, 3d35acd gave 57, 67 and 442 ms at 10,000 in own directories, and 78, 78 and 429 in shared ones, where it answered creates unsoundly. 7e0df17 ran
later, on a calmer host, and gave 40 to 57, and 71 to 75. [The figures](170-benchmarks-up-to-0.2.0.md#many-writers).

Two runs had collapsed in another way. A burst made commits 6 ms slow, so admission control sent saves to the stores. On one machine that costs more
processor time than it spares, so commits stayed slow. It now waits for a queue of 10 ms, which is what the stores would add. That was reasoned, and not measured apart.

## Tried, for nothing

| | result |
|---|---|
| profile-guided optimisation | p99 of 1,112 ms against 1,149 in shared directories, and the same processor time. It would slow every build. |
| 2 ms between records, 0.4 ms, or none, for 1 ms | 2 ms added 5 to the median. Shorter gaps gained up to 1 ms there, for two to three times the records and no better a p99. |
| no separate word of a commit to the far servers, which work it out | no change in time or processors |
| the sequencer on a thread of its own | no change |
| four processors for a mount from the start | p99 was 78 ms against 224, and 33 against 42, in single runs, for 15% more of the mount's time. It deserves more runs. |

## One round trip in a shared directory cannot be had

Two mounts each open one new name with `O_TRUNC`, and write. The program knows which came second, by a message of its own, and the second's truncation
must erase the first's bytes. If neither the open nor the write waits for the other mount's news, both orders look alike to every server, so one of them gets a wrong answer.
Only a clock could tell them apart, and saved data may not depend on one. So something before `close` must wait a round trip, and `close` takes another.
[A shared right to create](082-creating-outside-the-lock.md) only moves that wait from the open to the write. Two commits leave 9 ms of the 27 for all else, and on an idle grid that takes 8 at the median.

## What limits it now

- **On one machine, the disk and the processors that all nodes share.** A commit waits for the slowest of four syncs, on a disk that takes every byte six times.
  With the data in memory, the slowest saves at 10,000 a second were 5 ms quicker. What is left of a mount's time is mostly the kernel's, in waking the caller after each of eight requests.
- **On separate machines, the sequencer,** at about 50 µs a file. Its profile is flat, and is mostly misses in the processor's cache. Making a record while the next batch runs would give a sixth more, and is not built.
  [Staging](096-staged-saves.md) is still the only known way to the goals for bytes on the disk and the link.

Nineteen machines ran four metadata servers on 8 cores each, six stores on 4, the witness, and four writers at each site on 8, with 256 callers each in their own directories. Their network
is tunnels in user space, which took about 1.3 of the primary's cores. Each figure is one run of 8 to 10 s; a range is over the eight writers.

| | before (ed74b15) | after |
|---|---|---|
| flat out, files a second | 16,200 | 19,300; 21,400 in a second run |
| saved, of 20,000 offered | 14,400 | 19,930 |
| ... p99, ms | 2,834 to 3,267 | 204 to 324 |
| ... p99 of a bare message, synced and answered | 12.0 | 13.2 |
| p99 at 4,000 a second | 384 to 695, on a grid just started | 102 to 138 likewise; 32 to 120 in a second run |

Admission control narrowed there even at 4,000 a second, so most saves at the primary's site took two round trips. We take the tunnels for the cause, but did not prove it.
An [earlier build on other machines](122-a-thousand-nodes.md#the-runs-of-earlier-builds) saved more, and the two were not compared.

## A large file's first read

It had fallen from 1,750 to 1,060 MB/s when it began to fill the kernel's page cache. A profile put the time in the reader's own thread, which must get and clear
each page, and wake the mount for each 128 KiB. A mount that runs as root now raises the kernel's read-ahead to 1 MiB. In single runs on busy machines, 4 MiB gave 2,000 MB/s against
1,400 to 1,600; and on a fresh one, whose memory is slow to touch first, 128 KiB, 1 MiB and 4 MiB gave 279, 386 to 639, and 891, against 922 past the cache.
Each fault on a mapped file also reads that much, which is why it is not 4.
