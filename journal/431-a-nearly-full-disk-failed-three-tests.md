# 431. A nearly full disk failed three tests

*2027-01-09.*

## The problem
One run of CI failed three tests that had passed in the two before: `TestALongCutTakesLocksAndNothingElse`, `TestARevocationHoldsThroughFaults` and `TestMountsUnderFaults`.
The report had lost the causes. One line was left, "waited 1m0s for a healthy grid", and another showed that a parent's grid had failed a subtest.

## Wrong guesses
| guess | trial | outcome |
|---|---|---|
| starved processors | 9 to 11 grids on 4 cores: 12 runs of the revocation, 8 of the long cut, over 48 cuts under a mount | all passed; healthy within 10 s |
| a server is taken to limp, and kept out | the same with `GOMAXPROCS=32`, or with syncs slowed by 15 to 250 ms; most of these runs were ended early | no log showed a limp; healthy within 13 s |
| the machine stalled after a heal | 41 heals, each followed by 2 to 14 s of hung disks or paused nodes | healthy within 2 s |

## The cause, as far as it can be shown
Repair leaves 1/32 of a store's file system to saves, beyond a reserve of 1 GiB, as [the limits](../docs/limits.md) say. On CI's disk of 252 GiB that is 8.9 GiB.
Below that, saves go on and most tests pass. Only a test that waits for a site to catch up fails.

A build that was told of 8 GiB free failed all three tests, with the lines that CI's report had kept. Told of 10 GiB, it passed the two that were tried.
The free space during the failed run was not recorded, so this is an inference. Go's build cache is on that disk, and grew by 16 GB in an hour.

## What was done
- `.ci/run` empties the build cache if it starts with less than 40 GiB above that mark. The 40 is an estimate. Its summary gives the least free space of the run.
- `.ci/gist` prints each failed test's own messages, with the start of any status.
- Not done: a `store_capacity` for every test's grid. It would lower the mark by 7 GiB at most, and change the limits that every test runs under.

The trials also showed a flaw in `gridtest.Start`. If the standby had won the first election, it was stopped so that the first server would take over. A starved grid gave the lease
to the other site instead, and the test waited in vain. It now hands over again.

A trial with syncs of 250 ms also had `twinfs switchover` time out while a grid was starting. That was not pursued.
