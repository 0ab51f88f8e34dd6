# 270. First reads: fresh trees, and programs that list nothing

*2027-01-08.*

**Problem.** [196](196-fetching-ahead.md) fetches ahead down a tree, yet [238](238-speed-beside-0.2.0.md) showed almost no gain from that.

**Three causes.**

1. `ls -lR` waited for only a dozen trips. Its time was [the cost of its requests](269-the-cost-of-a-request.md).
2. Python reads in directories that it never lists, so nothing was fetched ahead.
3. Results are read soon after they are saved. The writer's hold on each directory lasts 5 s, and a listing ahead was refused by it. The reader then paid five trips a directory to end the hold, and nothing below was foreseen.

I found the third last. My trees had been at rest for minutes, and there my first changes halved the waits. On fresh trees, on a quiet machine, they gained nothing at all:
652 to 665 small files a second against 574 to 646, and Python in 2.6 to 2.8 s against 2.5 to 2.9.

**Chosen.**

- *A listing ahead ends a hold.* That would cost a writer that is still at work its hold for 10 s. So a directory that has changed in the last second is listed ahead only after two foreseen steps, when the walker is likely to end the hold itself.
  A shorter hold was rejected: it would help only readers that happen to come later than it, and cost slow writers.
- *A walker that reads* is given the small files of the next directories, up to 256, and not only those of the one that it has just listed.
- *A roam* (`fetch/roam.go`). Reads in two unlisted directories have the tree that joins them listed, breadth first. A name that was read first in two of them is fetched from the rest, with its neighbours if the user reads on.
  Wrong guesses stop at 304 credits, each a listing or 128 KiB. Nothing is listed while the primary is slow, nor from the grid's root.
- *A miss among the first dozen reads in a small directory* fetches 64 more files, since that reader keeps to no order.

**Counted** at a centre, on trees at rest, once each. "Waits" are reads that took over 2 ms before and over 7 ms after, on a busy machine, so they are rough.

| | change | before | after |
|---|---|--:|--:|
| Python: questions that went to a server | roam | 57 | 22 |
| ... waits for contents | roam | 54 | 24 |
| other modules, not tuned to: questions; waits | roam | | 22; 18 |
| 2,000 small files in 40 directories: waits | the next directories | 56 | 6 |
| `tar` of Go's `crypto`, not tuned to: waits | the next directories | 126 | 25 |
| the small files, just saved: holds that the reader waited to end | ending holds | 40 (reasoned) | 3 |

The last of the four changes was not measured by itself.

**Timed** on fresh trees, with polling too, three runs each in turn on a quiet machine of 32 cores. The middle column is from an earlier set of runs.

| | before | all but ending holds | all | goal |
|---|---|---|---|--:|
| small files a second: first | 613, 641, 620 | 657, 665, 652 | 1,232, 1,217, 1,021 | 1,500 |
| again | 984, 1,094, 892 | 1,985, 1,750, 1,945 | 2,182, 2,079, 1,717 | 2,500 |
| Python: first, s | 2.63, 2.71, 2.92 | 2.62, 2.81, 2.73 | 0.96, 1.03, 1.08 | 1 |
| again, times local | 7.3, 6.7, 5.9 | 3.8, 4.3, 3.9 | 4.0, 4.7, 4.0 | 2.5 |
| `ls -lR`: first, s | 2.65, 2.43, 3.23 | 1.18, 1.35, 1.11 | 1.60, 1.67, 1.61 | 1 |
| again, times local | 119, 187, 165 | 61, 47, 63 | 77, 65, 77 | 50 |

`ls -lR` is worse in the last set, and I have not found why. It follows Python, so it now begins before the holds have lapsed; and a poll's longest rest went from 1 s to 5 between the sets.

**Left.** A path's first use costs a trip a step, and an answer is reusable only a trip later, when its callback has been granted. Python pays 16 trips so before its first file, and 5 more to connect to a store.
