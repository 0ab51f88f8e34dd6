# 123. An hour of saves and removals, and 220 million files

*2027-01-05.*

Earlier long runs were scripts around short benchmarks, so the grid rested between rounds, and files were removed in bulk by another client.
`twinfs-test bench soak` saves, reads back and removes at one steady rate, all through mounts, and `twinfs-test watch` records every node meanwhile.
[docs/scale.md](../docs/scale.md) has the figures.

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
