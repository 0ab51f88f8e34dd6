# 510. Late work is repeated at other stores

*2027-01-10.*

**Problem.** Every miss in [456](456-where-it-will-be-done-soonest.md) was work that a slow store had already taken. An idle slow disk has no queue to decline by, and a slow path shows only when an answer comes.

## Chosen

The client sends a late upload again, to two other stores, and uses the first pair of receipts. A late read asks the other copy. Both are for up to 8 MiB.

| question | answer | why |
|---|---|---|
| when is it late? | beyond 1.5 times the median of the last 32 of its size, or their 7/8 quantile if that is more, and 10 ms (30 for a read) | among uneven times, a multiple of the median would spend the ration on noise |
| before there are eight? | never | nothing is known of the path |
| how many? | 16 at once, then one in 16, for each size apart; three for one upload | small requests must earn no large repeats |
| if the client's own path is to blame? | one repeat at a time, until a later request has overtaken the late one | that repeat is the probe |
| if the link is full? | no upload is repeated for a second after one has waited for a permit | it would add to the queue that it waits in |
| if stores are nearly full? | only to those with 256 MiB free | no save may fail for a repeat's sake |

- **A small put that loses runs to its end,** since only its answer says which of its two stores was slow. A stream that loses is cancelled, and both its stores are passed over for 2 s.
- **A named save** waits at the primary for the stores' receipts. Those now carry the number of their try, and only one try's are paired. Otherwise the two quick stores of one site would make a pair. Until protocol 7 is retired, a repeat tells the primary nothing.
- **The loser's copies** are in no save, and go as any such copy does, after the grace period. No order to delete was added.
- Reads go round a store for 2 s once three in a row have been overtaken there.

**Only reasoned.** A repeat by the first store, of the second hop alone, would spare the client's path. But it misses a slow first store, so it would be a second mechanism.
Remembering a store after one lost read would send most reads across the link of a grid that is merely busy.

**A mistake.** Large reads were at first never repeated. A stream that has given every byte still ends in an error, so none had been timed.

## Measured

`twinfs-test bench slow --own --limit 4s`, through mounts at a centre, with twelve stores and disks in memory, at 9 ms. Every byte was read back.

This change alone, on four cores of a busy machine, with 80 files of 256 KiB a second or 20 of 2 MiB. One run each. The later build of the last two rows also timed streams' syncs, which a merge had lost.

| slow | healthy p99, ms: before; after | p99 before | p99 after |
|---|---|--:|--:|
| a third of the disks, 1.25 MiB/s | 62; 72 | 271 | 102 |
| one disk, 2.5 MiB/s, files of 2 MiB | 121; 123 | 8,762 | 140 |
| one path, 60 ms and 20 Mbit/s | 90; 74 | 236 | 98 |
| all spin: 8 ms a sync or read | 77; 60 | 72 | 73 |

On eight cores of a quiet machine, with six mounts and twice those rates, in three runs of each build, in turn. The later build also has other work on large files.

| slow | healthy p99 after, ms | p99 before | p99 after | ... of its worst second |
|---|---|---|---|---|
| a third of the disks, 2.5 MiB/s | 57, 56, 56 | 181, 151, 170 | **99, 82, 81** | 111, 102, 96 |
| one disk, files of 2 MiB | 94, 99, 88 | 846, 2,196, 4,748 | **162, 152, 151** | 162, 151, 161 |
| one path | 57, 57, 56 | 1,217, 1,477, 1,200 | **99, 73, 99** | 100, 101, 101 |
| all spin | 58, 64, 56 | 70, 70, 71 | 71, 71, 71 | 72, 73, 74 |

All are within twice the healthy p99, and every job took its 4.0 s. That p99 is mostly the first second's; beside the 30 ms of later seconds, one with a repeat in it has 73.
Reading the files of 2 MiB back took 1.6 to 3.3 s before, and 0.3 after.

## What stands in the way

- A save that is repeated takes the limit and then a whole upload, so about 2.5 times the usual. Only p99 over a second or more can be within twice the healthy one.
- A file of over 8 MiB that a slow store has taken still waits for it. Sending it all again needs a judgement of what is left, and the stores' receipts for parts.
- Repeats of reads were tested, but not timed apart from the marks. Nor was a grid that is saturated throughout timed; the ration is tested as arithmetic.
