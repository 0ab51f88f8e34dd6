# 119. A window for the grid's own traffic on the link

*2027-01-05.*

## The problem
In [one simulated seed](098-deterministic-simulation.md#the-last-run-and-what-is-open) the link fell to 2 Mbit/s, one store queued 35 s of bytes, and calls took 78 s.
That seed was not kept. Slowing the link under the usual load failed none of 35 seeds. But a site that had been cut off for 30 s, and came back over 2 Mbit/s, made a queue of
26 to 51 s in 8 seeds of 14. No call in those took long enough to fail a seed, so it is the queue that was reproduced.

The coordinator's guess was still about 700 MB/s. At that rate a whole backlog is permitted before one probe has come back. Probes then give up, the coordinator
stops pacing, and a new stream of probes takes the standing queue for the empty link's delay. So the guess hardly fell. Nearly all the bytes were repair's, or the returning servers' metadata.

## The options
- **Measure the rate again after each silence** (reasoned). It misses the first burst, and a busy machine would measure too little after every failover.
- **A window for all classes** (reasoned). A save would pay round trips for it after every pause, and could wait behind bytes that a dead site will never confirm.
- **A window for repair alone.** Built. Metadata made a queue long enough to silence the probes, and repair then went unchecked: up to 86 s in 4 seeds of 14.
- **A window for repair and for awaited work.** Chosen. A probe that returns stands for all that was permitted before it. These classes may have 64 KiB in flight,
  plus what was sent in about the last 0.4 s and has crossed. After 30 s with no probe the window is lifted, so that a coordinator which is cut off stops nothing for good.

At first, bytes counted from when they were confirmed. A burst that took seconds then earned a larger one, which the window's own test found. They now count from when they were sent.

| | before | after |
|---|---|---|
| longest queue in each of the 14 seeds, s | 3 to 51; median 28 | 1 to 12; median 2 |
| catching up 2,500 files of 128 KiB on the relay at 500 Mbit/s, 0.1% loss: Mbit/s | 452 / 449 / 433 | 452 / 446 / 440 |
| ... 1% loss | 425 / 431 / 426 | 428 / **387** / 433 |

The catch-ups ran in turn on a busy machine. Saves were two-site again after 0.5 to 0.7 s in all of them.

## What is left
Saves and reads have no window, and the guess is still slow to fall. Three of the seeds still had a queue of 6 to 12 s, whose source was not traced. At 2 Mbit/s the far site
is dropped and rejoins again and again, and more often than before, when the queue kept it out. The simulated link's queue has no limit, and its connections no congestion control, so a real one should do better.

## Not changed: the pause after a full store
`site-fills` twice made too few removals under the race detector, and an upload's pause after `NoSpace` was suspected. It is not the cause. The pause is 2 ms, or an eighth of the time spent so far.
In three rounds of that fault on an overloaded machine, the median save that got `ENOSPC` took 91 to 140 ms, by client, and the median that succeeded 111 to 160.
Removals are just rare in that load: one step in twenty tries one, and most of those find no name. One site's clients made 23 in about 100 s, and the fault needed five in 60.
So the test was wrong. The fault now makes five files and directories through each strict client beforehand, and each removal of one must succeed while the site is full.
