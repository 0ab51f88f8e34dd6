# 250. Saves ahead of a crowd

*2027-01-08.*

**Problem.** With 10,000 caching clients, a failover held saves up for 5 to 13 s, and the steady crowd cost the primary nearly 4 cores ([217](217-load-never-moves-the-lease.md)).
The new primary's goroutines showed 3,000 to 6,000 streams at the turnstile, and up to 2,100 pings waiting for the journal's lock, which the sequencer needs.

**Changes.**
- Streams that have lately sent a change have their own lane at the turnstile. This is the patch that 217 rejected after one run on four cores.
- Only a stale server tells its journal's position, so a ping takes no lock.
- With over 1,000 streams, a client that only reads renews its lease 100 ms before the end, by a timer. A reader that would renew 75 times in 30 s then renews at most 37 times, and loses no hit.

**Measured** on 32 cores, with one kill in one run of each. The three were not timed apart; only the last can affect the steady cost.

| | longest save | failed calls | primary's cores |
|---|--:|--:|--:|
| before | 4.1 s | 0 | 3.6 |
| after | 2.6 s | 0 | 2.9 |

Reads were still far below their full rate 20 s after the kill, in both. An earlier set, without the second change, lost about a third of its processor time to its host. There saves took up to 7 and 11 s before, and 21 s after, and both builds had `EROFS` as the crowd arrived.

**Missed.** The goal is 2 cores. Ten kills were not run.
**Not kept.** [A gate before the table of leases](patches/250-a-gate-for-leases.txt) was in that earlier set alone, so it was never fairly measured. One later sample had 2,300 streams on that table's lock.
