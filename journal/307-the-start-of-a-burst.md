# 307. The start of a burst

*2027-01-08.* **The goals of [253](253-where-a-save-goes.md) stay missed, and no change of speed was made.** The slow first second is neither explained nor removed. Nothing here ran on a quiet machine.

**The roofline** is still 253's. At 1,630 µs a file, 32 cores are full at 19,600 a second; 30,000 would need 1,067 µs, and 45,000 would need 711.
A rate is held for 8 s, so its p99 is lost once the files of any 80 ms are slow.

## What was seen

These are single runs on four cores of an overloaded machine, with two mounts at each site. The files were not read back.

At 1,000 a second in own directories, the slow start was all in `open`. That fits the wait for each directory's hold, and alone would use about 60 of the 80 ms.

| due, ms into the load | 0 to 10 | to 25 | to 50 | to 100 | to 200 |
|---|--:|--:|--:|--:|--:|
| mean `open`, ms | 16 | 17 | 16 | 5 | 1 |
| mean `close`, ms | 16 | 14 | 14 | 14 | 14 |

Flat out, at only 1,823 a second, a profile of a new grid gave these shares, which overlap.

| | |
|---|--:|
| a mount: all system calls | 27% |
| writes of replies and to sockets | 14% |
| reading the caller's system call from `/proc`, at `MKNOD` and at each write | 9% |
| ... of which opening that file, as 1,024 threads share 251 slots | 3% |
| allocation | 15% |
| growing goroutines' stacks | 7% |
| each kind of server: clearing memory, perhaps mostly its first touch | 10 to 12% |

Neither polling nor the spool reached 2% of the mount. So no one cure in the mount's own code is worth more than about a twentieth of a file's cost.

## Written, but never timed

[The switches](patches/307-switches.patch) compile, and are otherwise untested. None is known to gain.

- More processors for a mount from the start. At 2,000 files a second and 400 µs each, a mount uses 0.8 of its one processor, and takes a second only above 0.9. Trials in [106](106-the-cost-of-a-save.md) and 253 disagree.
- Touching the heap's room as a node starts. That would cost every idle mount 96 MiB.
- Keeping the goroutines that save, with their stacks: at most 7% of a mount.
- 2,039 slots for `/proc`: at most 3%. It would have to heed the limit on descriptors.
- The collector's room, the journal's size, the gap between records, the inline rate and the threshold for bundles.

Profile-guided optimisation was not tried again. It gained nothing in 106.

## Trying to break 254's changes

No fault was found in the vacancies, the net effect or the overlay's lazy sorting, by reading them or by `TestViewsAreExactWhileTheyRaceTheWriterAndTheApplier`, which passed 100 times.
That test fails if the applier keeps a vacancy, and hung when scans sorted without the lock. A vacancy across an import was only reasoned about.
