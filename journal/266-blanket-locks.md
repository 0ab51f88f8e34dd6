# 266. Blanket locks

**Undone** by [286](286-cached-reads-and-blankets-are-undone.md). The code is in [a patch](patches/266-blanket-locks.patch).

**Problem.** Each lock and unlock was a commit. A read-only SQLite query makes four, and took 70 ms at a centre.

| option | verdict |
|---|---|
| Grant shared locks under a callback, and let a writer go ahead when the cache lease runs out | A reader that is frozen for 2 s would lose a lock that it believes in, where today it has 30 s. |
| Put off each unlock, and reuse the lock | SQLite's ranges would do, but each HDF5 open has a new owner. |
| **One real lock on the whole file, in the mount's own name** | Chosen. It is journalled, fenced and expired like any lock, so a failover needs nothing new. |

A mount asks for such a *blanket* at a file's second lock within 2 s, and grants its programs' locks under it, by the primary's own code. Each of those still brings the file up to date, from the cache if nothing has changed.
The mount renews the blanket every 2 s while it is used, and otherwise lifts it. An exclusive one is only for `fcntl`, and is lifted at `close`, since a cut-off site could not ask about it.

A client that meets only blankets is told their sessions, and asks them all at once with the question of [071](071-lock-release-on-close.md). Each holder sets its programs' locks at the primary, releases the blanket, and takes none on that file for 10 s.
Blankets begin when protocol 5 is retired, as an older primary would have a blanket refuse its own holder.

**The cost.** Nobody can tell whether a silent mount's programs hold locks under its blanket. To refuse could be a wrong answer, so even `F_SETLK` waits, for up to 30 s.
A mount that dies within about 2.5 s of repeated locking therefore holds others up, as before only one that died under a lock did. A file has at most 112 blankets; further mounts lock as before.

**Measured** at a centre, on four cores of a loaded machine.

| ms | before | after |
|---|--:|--:|
| 100 read-only queries | 6,977, 7,270, 7,035 | 216, 110, 91 |
| an open, a shared `flock`, a read and a close | 40 to 60 | 0.5 to 1, from the third or fourth on |
| 20 inserts, each a transaction | 6,892, 6,031 | 5,779, 4,959 |
| another machine's insert, just after the queries | 257 | 279 |

A file that is locked less often than every 2 s gains nothing. A longer term would lengthen the time in which a death holds others up.

**Checked** by a simulation of three clients and the primary's table, with lost answers and expiries; four planted flaws each fail a test.
Whole grids were also simulated with [a counter that every mount raises under `fcntl` locks](patches/266-counter-under-locks.patch).
