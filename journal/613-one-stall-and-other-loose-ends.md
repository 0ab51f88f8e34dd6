# 613. One stall, and other loose ends

*2027-01-10.*

## One stall narrowed admission for 16 s

A stall of 378 ms and its backlog are as many late ticks as [a slow disk's fits](044-inline-data.md), so the rate was cut ([524](524-small-saves-the-table.md)). Once more is offered than afforded, only a quarter of the rate goes inline, and it grew back by 4% a second.

The first cuts in 30 s are now undone, once a second has passed with no other and commits are prompt. If the stalls come back within 30 s, the cuts last as before. So a disk that really is slow costs one more stall.
In the controller's model, all of 104 MB/s goes inline again 3 s after a stall of 400 ms. It was not timed on a grid. On a host that stalls more often than every 30 s it gains nothing.

## The close of 2.9 s

`figures site-dies-flat-out` broke its limit of 2.5 s on four cores of a busy machine, as it had in [253](253-where-a-save-goes.md). There a save with no fault at all took up to 2.6 s, and 32 calm cores gave 1.7 to 2.1.
A close takes the pause of 1.8 s and then the queue that the run itself has made. So this is probably the four cores. It was not run again.

## A crowd's arrival

In [511](511-caches-outlive-a-failover.md), the primary twice changed with no kill as 10,000 clients arrived. Those logs are gone, and there are two candidates.

- **A hand-over for its own load** ([X4800](bugs/X4800-a-servers-own-load-reads-as-starvation.md)), which is fixed. It needs a server that has fewer cores than threads, as one has that is pinned once it runs.
- **A missed lease.** In three more arrivals the primary stayed, but a standby on four cores fell silent once, and calls failed in the other two ([X4802](bugs/X4802-calls-fail-as-a-great-crowd-arrives.md)).

Each of those three runs ended on time. The one that outlasted its limit left no output, and is still not explained.
