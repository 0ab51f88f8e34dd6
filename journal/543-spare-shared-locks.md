# 543. Spare shared locks

*2027-01-10.*

**Problem.** A read-only SQLite query makes four requests for locks, so 100 took 6.8 s at a centre. Under 5 ms a query, none can leave the machine.

| option | verdict |
|---|---|
| [286](286-cached-reads-and-blankets-are-undone.md)'s untried design: grant the lock under the cache lease | Reasoned, and not built. A mount that is frozen for two seconds would lose a lock that its program believes in, where it now has 26. `EIO` protects reads of the locked file, but not what else the lock guards. That weakens a promise |
| [blankets](266-blanket-locks.md) | Undone: they covered bytes that nobody had locked, and lasted seconds after a close |
| **put off the unlock for 50 ms** | Chosen |

An unlocked shared `fcntl` range stays at the primary as a *spare*, and the same owner's next lock on it is granted by the mount, if the cache shows that the file has not changed.
Every lock that a program believes in is still in the journal. A spare goes at a close, after 50 ms, or when a client that has been refused [asks](071-lock-release-on-close.md).
An owner's locks are given back in full every 250 ms, so a waiter in [the queue](542-locks-are-queued.md) gets its turn.

**The cost** is 286's floor: a mount that fails within 50 ms of an unlock holds writers up for 30 s. Before, a query held its locks for about as long, since each request was a commit.
So for each query the window is about what it was, but it now lies after the unlock has returned.

| measured as in [540](540-tools-wait-only-for-their-commits.md) | before | after |
|---|--:|--:|
| 100 queries, and their requests for locks | 6.8 s; 404 | 0.11 s; 2 |
| an insert on another mount, and then a query | 375 ms | 310 ms |

Queries that are over 50 ms apart wait for two commits, and not four. `flock` gains nothing, since each open is a new owner, and nor does a mount that writes behind.

The simulation has programs on every mount take such locks, and `spare-outlives-its-lock` plants a flaw, which one seed of two found.

**Later.** This was [undone](650-three-promises-restored.md), because of that cost.
