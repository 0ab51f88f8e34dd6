# 211. Rules on all cores, and each followed directory named once

**Problem.** The sequencer took 96 µs for a small file, so one primary stopped near 10,000 saves a second on any machine. A quarter of that went on reloading the directories that each change names as followed ([X979](bugs/X979-a-late-change-above-a-save.md)).

## What each change gained

An idle machine of 32 cores, with a 9 ms link. The builds ran in turn, three times each, for 3 to 3.5 s a case. 1,024 writers saved files of up to 64 KiB through four mounts,
and 4,096 callers made empty files through eight Go clients. One file in 20 was read back (in 100, of the empty ones). Medians, with ranges.

| a second | own directories | shared | empty files, Go client |
|---|--:|--:|--:|
| 45044028 | 9,182 (6,641–9,542) | 4,395 (3,858–4,684) | 33,528 (29,900–34,784) |
| each directory named once | 11,695 (11,632–11,743) | 8,405 (8,273–9,086) | 32,871 (30,952–34,461) |
| and runs ahead, with targets kept by hash | 16,519 (16,476–17,002) | 11,858 (11,661–12,148) | 62,317 (60,281–63,012) |

The hashes were not timed by themselves. At most 1% of runs ahead were repeated.

**Costs.** An empty file takes 109 µs of the primary's processors, up from 85: differences often run twice, and data moves between cores. A save reads 3 to 6 more keys, and makes 12 to 23 more allocations, than a run in its turn with no prefetching.

## Naming a directory once

A client now names each reading of a link or directory in one change of a stream. Alone that is unsound, since the change may fail or wait. So the primary gives a change all that its stream has named and no admitted change has noted (`primary/followed.go`). Clients do so only once protocol 5 is retired.

Rejected, by reasoning:
- *Note the directories as the change arrives.* A waiting move could not then hold the others off, and a steady load would starve it.
- *Skip, in the primary alone, what was noted since the request arrived.* That saves only within one batch.

## Runs ahead

[Journal 210](210-rules-as-pure-functions.md) made the rules pure. When two or more jobs are queued, other goroutines run creations, saves, removals and changes of attributes on a snapshot, and repair does the same to record copies. That took the CRC and SHA-256 of inline bytes off the sequencer too, and replaced most prefetching.

- **Order.** The fair queue still decides it. If a job's turn comes before its run ahead has begun, the sequencer runs it. So a lone writer takes the old path.
- **Validation** goes by hashes of keys, in a table of 262,144 slots that errs only towards a repeat. A run that failed or scanned is never used. Quotas need no special case, as their difference judges the limit again.
- **Times.** A change keeps the time of its run ahead, for at most 250 ms. A directory's time could then have fallen, so it rises by a nanosecond instead.
- **Checked:** the simulation of whole grids runs changes ahead at any load, and again in their turns. Writes, replies and claims must be equal.
- *Not chosen: running on each stream's goroutine.* Four mounts would use four cores, and saves that await receipts would use the stores' streams.

## Two smaller changes

A second session, likewise, on a host whose processors were contended. So all its rates are lower, and only the costs are clear.

| | empty files a second | primary, µs each | three followers, µs | own directories, a second |
|---|--:|--:|--:|--:|
| as above, with 64 jobs to a record | 56,958 (56,584–59,020) | 97 | 40 | 12,160 (11,557–13,237) |
| 256 jobs to a record: kept | 60,210 (58,452–66,476) | 88 | 30 | 11,827 (10,096–13,984) |
| and [a view that remembers its reads](patches/211-a-view-remembers-its-reads.patch): dropped | 61,982 (61,558–64,716) | 87 | 30 | 11,192 (10,877–14,121) |

I had guessed that the goroutines queue for the locks of a few hot rows. Sparing them that gained nothing clear.
A lone writer of 4 KiB files took a median of 12.2 ms at 45044028, and 12.2 with runs ahead.

## What is left

The goals were 5 µs of serial time and 100,000 changes a second, and are missed. The sequencer takes 15 µs for an empty file. I had guessed 9: a model's 4 µs had no table of leases or of targets, and its counters stayed decoded.
A save to a file that has contents stands only if it guessed its record, and changes that are written behind always run in turn. The appliers were not the limit, at about 3 µs a change, and are still one goroutine each.

## Wasted runs

`TestOneUsersChangesHoldUpNothingElse...` once lost the lease, under the race detector on an overloaded machine. Its 8,000 changes are each run ahead on all cores, and each result is too large to keep.
That may have helped to starve the primary; it was not shown. A stream now has no runs ahead for 50 ms after such a one.
