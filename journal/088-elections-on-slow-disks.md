# 88. Elections on slow disks

*2027-01-05.*

## The problem
A test that restarts every server failed twice in 40 runs on an overloaded machine: all answered, and none had the lease before the
client gave up. The first guess was the processors. With 8 and then 40 busy loops on its two cores, it passed 16 runs of 16. But an overloaded
machine's disk is slow too. With 50 ms added to each `fsync` it failed at once, with the same words, and at 150 ms the grid never had a first primary.

## The cause
A change of membership is about ten writes, one after another, of two `fsync`s each. The simulation's took no time. On a slow disk two timers ran out first:

- The candidate began again after 200 ms, to make up for lost messages, and threw away the votes that were on their way.
- The next in line stood after 500 ms, though it had just voted for the first, and its higher term undid that election.

The first timer doubled, but only to 1.6 s, where it was the same for every member. So any failover could leave the grid read-only for as long as its disks were busy.

## Options
1. **Longer timers** would slow every failover that loses a message, and only move the cliff. Not tried.
2. **Fewer writes.** The term's empty entry and its commit could share the membership's. That would help by a constant. Not tried.
3. **Judge by progress.** Chosen. A candidate's timer runs only once a majority has echoed its last message, since a voter answers before it echoes.
   And a voter that has given its vote does not stand for a lease's length, or until the winner asks for the lease. That is Raft's own rule, which was lost with its ticks.

The cost is that a candidate which dies between being voted for and winning delays the next by 1.6 s, as it would have a moment later.

## The result
Seconds until saves go on, in the simulation (`TestAnElectionOnSlowDisksIsLeftToFinish`, first seed):

| a write of the membership takes | all restart: before | after | the primary dies: before | after |
|---|--:|--:|--:|--:|
| 20 ms | 1.9 | 1.9 | 2.0 | 2.0 |
| 50 ms | 3.8 | 2.2 | 3.8 | 2.6 |
| 100 ms | 6.9 | 2.7 | 5.9 | 3.5 |
| 200 ms | 30 | 3.7 | 9.1 | 5.3 |
| 400 ms | over 60 | 6.6 | over 60 | 13.7 |

The last took two elections, and is not in the test.

The real test now passes with 50 ms added to each `fsync` (one run). At 75 ms and more it still fails, though no election is started over: opening the disks,
the promise and one election then take longer than the 5 s that its client waits.

## Later: switchovers

On an overloaded machine a check once met `EROFS` in a switchover. In the simulation a switchover takes ten writes of the membership, and one election, until a write takes 400 ms.
Each figure is the worst of three seeds.

| a write takes, in ms | 1 | 20 | 50 | 100 | 200 | 300 | 400 | 600 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| seconds without a primary | 0.08 | 0.27 | 0.57 | 1.1 | 2.1 | 3.1 | 4.9 | 45 |

At 600 ms it took two or three elections, and once the lease ended where it had begun. That costs time and no right answer, and is [a limit](../docs/limits.md#3-at-most-one-site-takes-writes).
Saving the membership with one `fsync` would halve it, but changes a stored format, and was not tried.
