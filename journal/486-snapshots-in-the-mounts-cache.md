# 486. Snapshots in the mount's cache

## The problem

A snapshot never changes, and was the slowest thing to read. [Entry 245](245-snapshots-through-every-way-in.md) kept it out of the client's cache, since an inode has the same number there as in the present.
So each path and each open asked a server, and nothing was fetched ahead.

## What was chosen

The client's cache files each answer under its snapshot as well as its inode. An answer there rests on three things, whatever the size of the tree:

| subject | recalled by |
|---|---|
| `SnapshotSubject` | the snapshot's deletion or expiry |
| the `InodeSubject` of the project's top | a change of who may enter it now |
| the caller's accounts | a revocation, or a change of groups |

The list's own attributes rest on a `SnapshotListSubject`. Its entries are not cached. The mount tells the engine of listings and first reads, as in the live tree, and its five-second memory of snapshots' names is gone.

**Expiry is the primary's own transaction, and those recalled nothing.** They now wait like a client's change, if they write a snapshot's record. That goes by the keys, so no caller can forget. Such a transaction may be run twice, which `finishAll` had to learn.
The other way was to stop caching a scheduled snapshot once its lock ends. That rests on clocks, and the newest snapshot outlives its lock, so it was not built.

A primary of protocol 7 would grant these callbacks and never recall them. So servers offer them only once that is retired.

## Figures

`test/caching/measure.py snapshot` reads a copy of numpy 1.24, with 1,479 entries, at a centre 9 ms away, on eight cores of a quiet machine. These are milliseconds by the full path: the median of three runs, and the worst.
Each run takes the median of three repeats. The last column is this change by itself, without entry 490, and ran beside a load of saves on other cores.

| | local disk | live tree | snapshot, before | snapshot, after |
|---|--:|--:|--:|--:|
| `import numpy`, first | 148 | 1,018 | 8,909 (9,097) | 1,123 (1,334) |
| ... again | 126 | 431 | not run | 473 (588) |
| `ls -lR`, again | 23 | 1,737 | first: over 20,000 | 1,992 (3,245) |
| `cat` of all its sources, first | 29 | 1,053 | over 20,000 | 1,048 (1,078) |
| ... again | 27 | 532 | not run | 326 (388) |

A command that took over 5 s was not repeated. Through a bind mount, a repeated import went from 1,806 to 285.

## Costs

- Taking, locking or deleting a snapshot now waits for recalls: a round trip, or a second if a mount that has been reading it is frozen.
- Until an upgrade is finished, snapshots are slower than in 0.4.0, as each step of a path asks a server.
- While one client writes behind in the project's top itself, others cache nothing of its snapshots.
- Only mounts open from the cache. A gateway shows where a file's copies are, which changes with no recall.

## Checks

`TestACacheNeverGivesAnOldAnswerAboutASnapshot` compares each cached answer with the rules'. It fails if any of the three subjects for snapshots and tops is left out, or the snapshot is left out of the key.
`TestAnExpiredSnapshotLeavesTheCache` fails if the primary's own transactions do not wait.

The simulation now opens a file just before and after its snapshot's deletion, and finds `snapshot-ends-unrecalled` in four seeds of four.
A first version of that check found it in none: it read through a call that also asks where the copies are, which no cache answers.
