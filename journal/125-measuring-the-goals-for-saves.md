# 125. Measuring the goals for saves

*2027-01-05.*

**Problem.** Several [goals for saves](170-benchmarks-up-to-0.2.0.md#the-goals-for-saves) had been run only for seconds, on a crowded machine, or never in turn with older builds.
They were run at full length on a machine that did nothing else. That found [one bug](124-listing-a-held-directory.md). No call failed.

## Where the slowest saves' time goes

From [the stages](097-save-latency-by-stage.md) at p99, at ed7fcf8, in ms, over three runs. They count from the open, so they leave out the callers' queue.

| offered a second | open | store | sequencer | sync | link, of which 9 is the round trip |
|---|--:|--:|--:|--:|--:|
| own directories: 8,000 | 0.1 | 0 | 1 to 2 | 1 to 2 | 18 to 19 |
| ... 10,000 | 0.1 | 0 | 2 to 3 | 2 to 5 | 20 to 22 |
| ... 20,000 | 0.2 | 2 to 18 | 14 to 26 | 3 to 6 | 25 to 29 |
| shared directories: 1,000 | 14 to 15 | 0 | 1 | 1 | 13 |
| ... 10,000 | 29 to 30 | 0 | 6 to 8 | 2 to 3 | 19 to 21 |

So 27 ms is lost in waiting for the slowest of the other servers, and the rate is bounded by the sequencer. In shared directories the median at 10,000 is near the 51 ms
at which 512 callers can just keep up. A small delay then becomes a long queue, which is why p99 varies ninefold between runs.

## Tried, for nothing

At 11,000 a second for 12 s. Three rounds were run, but the host was so busy in two that all but one of their runs fell behind. These are of the third.

| | p99, ms |
|---|--:|
| as it is | 35.7 |
| four processors for a mount from the start, which [had seemed to help](106-the-cost-of-a-save.md) | 33.6, for a tenth more of the mounts' time |
| three to four times the garbage between collections | 35.3 |
| eight processors for the emulated link | 34.2 |

None was kept. On that busy host the grid fell to 7,000 to 9,700 a second, with most saves going through the stores.

## What is slower than at 3d35acd

- **Metadata, by 11%.** In one profile of each, the primary's rules for reads took 2.5 s where they had taken 1.7. About 0.5 of that is in asking whether a file is
  in [a held directory](103-attributes-wait-for-close.md), or in [a delegated one](105-write-behind.md). Right answers need both, so they stay.
- **The storm's bystander, by 6 ms at p99.** Its median is unchanged. It has 16 directories, and the first file in each now takes two commits, which is over 1% of a short storm's files.
  In one storm four times as long it was 22.4 ms against 24.8.
- **Live saves during a catch-up, by 20 ms at p99.** 15 of that is there without the catch-up. We take it for the create's commit, but did not trace it.
- **A storm with loss** filled 84% of the link in two runs of three at 52d1e11, and 86 to 89% at 6b4991f. The ranges overlap, and we did not find whether that is a change or chance.
- **Flat out in own directories it is no quicker:** 13,300 files a second against 13,400. The gain is in the tail, and at the other site.

The storms at 500 Mbit/s, and the catch-up of a million files, were not repeated.
