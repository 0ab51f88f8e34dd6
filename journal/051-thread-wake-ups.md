# 51. Thread wake-ups, and how many processors to use

*2027-01-04.*

## Most of a save's processor time went on waking threads (2027-01-04)

At 10,000 files a second the grid used 21 cores. A profile of the whole machine put 58% of the time in the kernel, and the two
largest entries were waking a thread and switching to one. A mount switched threads 11 times for each file, and used 620 to
880 µs, of which its own code was under a quarter.

All figures are single runs of 3 to 5 s, census sizes, on virtual machines of 32 cores. The Xeon was shared with other
work. Processor time is for each file.

| a mount's way of reading from the kernel | processors | Xeon, 8,000 a second | EPYC, 10,000 a second |
|---|--:|--:|--:|
| go-fuse's loop: up to 16 threads blocked in `read` | 32 | 627 µs | 840 to 935 |
| one reader on Go's poller, and a goroutine for each request | 32 | 593 | |
| | 2 | 491 | 476 to 481 |
| | 1 | 362 | 356 to 385 |
| one reader that answers by itself, and steps aside to wait (kept) | 32 | 527 | 554 to 627 |
| | 2 | 427 | 466 to 498 |
| | 1 | 345 | 329 to 343 |

**The guess was that the loop was the cost.** It was a sixth to a third. The rest was Go's: with idle processors, each
hand-over between goroutines wakes a thread, and the data follows it to a cold cache. But go-fuse's loop cannot run on
few processors, since a reader that is blocked in the kernel holds one. That is why an earlier try at `GOMAXPROCS` of 6 made p99 worse.

So there are two parts:

- `mount/device` has the loop. go-fuse still decodes the requests. A handler steps aside the first time that anything asks
  for its context's `Done`, which every wait for a server does. For other waits a watcher takes the turn away within 4 ms.
  go-fuse's own loop was last used in the commit before 123cf12.
- `procs` sets `GOMAXPROCS` by the load, in every kind of node. A fixed small number would cap large files and metadata reads.
  On the EPYC, six processors took a primary from 580 to 430 µs.

**The first rule doubled the number after one busy tick,** and mounts sat at four processors with work for one. The garbage
collector fills every idle processor, so each collection looked like load. It now takes three ticks in a row.

### What it costs

- A load that starts suddenly runs on too few processors for 45 ms at each doubling, and up to 100 ms more from idle.
- On one processor a look-up can wait behind the sending of a save. The median look-up took 1.0 to 1.4 ms under load, against
  0.5 to 0.8 with all 32.
- We now mount by ourselves, directly or through `fusermount3`: 100 lines that the library had.

### Tried, for nothing

- Polling the device for 150 µs after a look-up or a create, to spare the reader's waking: one directory took 3,654 files a second, against 3,626.
- The first 50 to 150 ms of a load are slow, which sets the p99 of a short run. It is the same with all processors from the start,
  without delegation, and with the data in memory. The load program's table of descriptors, as it grows, explains the longest opens
  (85 ms, against about 40) but not the median. The cause is unknown.

### Not built

Two of a save's seven calls from the kernel look up directories, and the kernel could remember those while a
[lease](032-path-leases.md) lasts. But its time-out runs from when the caller gets round to the reply, so a late
caller would outlive the lease. Telling it to forget a name takes the directory's lock, which the recalling change may hold.
Telling it to forget all names detaches whatever is mounted below them. All three were reasoned.

**Later.** Most of the slow start [was explained](059-one-off-stalls.md).

## Machines with one core (2027-01-04)

On separate one-core machines a mount saved about 600 files a second, with a quarter of its processor idle. Closes took 30 ms, but
one open in ten took over half a second. We tried three guesses at the cause.

| guess | 8 mounts, files a second |
|---|--:|
| as it was, in one directory each | 3,200 |
| the directory's lock and the pacer: 16 directories each, pacing off | 4,400 to 4,800 |
| the load generator's one thread: give it alone four | 4,200 |
| the nodes' one thread: give every process four | 9,400 |

A goroutine that waits in the kernel, as a mount's readers always do, keeps one of Go's `GOMAXPROCS` places until the runtime
notices. With one place, replies from the network wait until then. So the binary now allows at least four, unless `GOMAXPROCS` is
set.

The last row is from a newer build, with pacing on. How much of the gain is the threads' was not measured apart.

**Later.** A mount's reader no longer waits in the kernel, and the number follows the load: see the first section.
