# 438. Large saves on a narrow link

*2027-01-10.* This traces [X4111](bugs/X4111-a-close-waits-on-a-choked-link.md). A `println` does not disturb a seed's schedule, so every permit, upload and write to the link could be printed at 2d9e00b0.

## The trace

The first guess, a copy that each failover interrupts, was wrong. Both saves were plain uploads of new files, and had not reached the primary.
The link carried 250 KB/s and was full. The journal took about 60, small reads and saves 30 to 130, and awaited copies about 40. All large saves together were permitted about 960 KB in the 94 s, and these two needed 920.
They also began again three times: when a store seemed silent behind a queue of over 1.5 s, or the request was cancelled.

## Options

- **Not charging the mount's pause to the grid.** That leaves 66 and 60 s, so the seed would still fail. It was not done.
- **Not charging for a full link.** That would have hidden X4250. It was not done.
- **Equal shares below 8 Mbit/s.** The weights are there so that small requests hardly wait. At 2 Mbit/s a "small" request can be a second of the link, so they buy little.
  With only this, the seed's saves were quick enough, but a centre's read took 130 s. That is [X4250](bugs/X4250-reads-keep-a-narrow-path-full.md).

Any change sends a seed another way, so one pass says little. The seed's grid and faults were run 12 more times for each variant, with other schedules, at 2d9e00b0. A mount is paused for 28 s in each.

| | the three runs with the longest calls, s | runs with a hung call |
|---|---|--:|
| neither fix | 81, 54, 50 | 0 |
| X4250's | 79, 73, 60 | 3 |
| both | 40, 38, 38 | 0 |

The 81 s was an append, which the judge excused as waiting for a source. So the samples are small, and do not show that X4250's fix helps by itself.
Six seeds on a link that was only choked, for 130 s, gave longest calls of 24, 38, 25, 27, 21 and 22 s, and with equal shares 37, 21, 32, 26, 16 and 16. That shows no difference.

## What else those 36 runs showed

- A surplus copy was deleted just after its neighbour's disk had gone: [X4251](bugs/X4251-a-slow-link-ages-the-last-look-before-a-deletion.md). Its fix changes the schedule, so that run cannot be replayed with it.
- With both fixes, one run failed on an `ENOENT` for a file that a centre's mount had just saved. The trace shows that a stale server gave it, and flagged it. An errno carries no flag, so the checker asks the mount before and after the call.
  Both of those answers were current, and the second came 1.4 s after the errno. [The manual](../docs/limits.md) promises the flag to the same thread's next call, within a second.
  The simulation takes its threads from a pool, and whether it or the mount is at fault was not traced. A new seed can fail on it.

## What remains

- Such a link still floods. A small read goes in one piece, and the rate's floor is this link's whole rate. [The manual](../docs/link.md#limits) says that the far site may be dropped; with two voters down, the primary loses its lease.
- A store still sends a small read that its reader has abandoned, since a stream of calls has no way to cancel one. A quarter of the awaited bytes in the seed were sent twice.

## The model of snapshots

The five seeds of [434](434-what-0.4.0-costs.md#seen-and-not-followed) were the model's fault. In each, the project's top had been opened, and the restore withheld what the manual says it does.
The model now accepts exactly those modes, and only under a top that has been opened. 400 seeds pass.
