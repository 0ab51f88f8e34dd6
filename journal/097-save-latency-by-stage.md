# 97. A save's latency, stage by stage

*2027-01-05.*

**Problem.** Twice a missed p99 ended with "cause not found", and each explanation that was found needed a build with timers in it.

| way | |
|---|---|
| a histogram for each stage, at each node | Cheap, and it is there too. But the p99s of stages do not add up, and cannot say what the *slow saves* waited for. |
| distributed traces (OpenTelemetry) | They need a collector and clocks that agree. Sampling misses the tail, and not sampling costs several spans for each save. Not built. |
| **servers return durations, and the mount adds them up** | Three integers in messages that were sent anyway. A mount sums the stages by the save's total, in 128 bands, so any quantile can be taken apart, and two reports can be subtracted. |

The one estimate is *sync*. A reply may be sent before its record is synced, and a commit waits for four disks. So the server that tells of the commit
gives the length of its own latest sync, and *link* is what remains. A slow disk at another server therefore shows as link.

## What it found

All are single runs of 4 to 6 s on 32 virtual cores, with census files from both sites, each mount in its own directories.

**The mount's one reader.** Offered 20,000 files a second, the grid saved 9,200, and the *kernel* stage was 2 ms: that long for each of a file's eight
requests. The one goroutine that [read and answered them](051-thread-wake-ups.md) was busy 87% of the time, and its largest cost was the write that wakes the caller. Now a reader
that finds eight requests in a row starts another, which ends when it finds none. Requests are still read one at a time, so releases keep their order.

| | saved a second | kernel stage, ms |
|---|---|---|
| one reader | 9,689 (6,556 in a sandbox's first run) | 2.3 |
| up to eight | 12,039 | 0.5 |

**Then the sequencer, and everything at once.** The sequencer takes about 77 µs a file, destaging included. Its profile is flat: reading keys, the overlay, allocation and
the reply each have a tenth to a fifth. The overlay now finds each key from the one before, which was not timed by itself.
At 10,000 a second the primary uses 3.3 processors, each writing mount 1.7, each store 0.6 and the emulated link 1.2. Reaching 20,000 on one machine needs all of them halved.

## Tried, for nothing

The *link* stage grows from 12 ms to 18 with the load. **The guess was that nodes ran on too few processors,** since Go reads its sockets only when one is idle. It was wrong.

| p99 in ms | at 5,000 a second | at 10,000 |
|---|---|---|
| as it is | 32, 49 | 87 |
| every node takes 2.5 times the processors | 60 | 166 |
| the emulated link has 12 | 32 | 134 |
| ... and each mount 4 | 29 | 137 |
| 2.5 times the processors, and no contents in the journal | | 164 |

**A larger read-ahead in the kernel** (4 MiB for 128 KiB) gave a large file's first read 703 to 777 MB/s, against 503 to 881, on a busy machine.

## Not done

A file still costs eight requests from the kernel, and a large file's bytes are still copied eight times in the mount. Nor does the sequencer run the next
batch while the last is being added to the database, which would give it a sixth more. [The figures](170-benchmarks-up-to-0.2.0.md#many-writers).

**Later.** [Some of that cost was removed](106-the-cost-of-a-save.md).
