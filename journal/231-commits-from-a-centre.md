# 231. Commits from a centre

*2027-01-08.*

**Problem.** A change from a centre took 2.4 round trips, and the floor is 1.5: to the primary, across the link, and home from the far site. [Entry 93](093-far-site-commits.md) had a client ask a far server
about a record once the primary had named that record. From a centre, the answer comes no sooner than the primary's own. And a client that preferred the primary's site never asked.

| way for the far server to know whom to tell | |
|---|---|
| Tell every client that has lately sent a change of every commit. | With a thousand writers, each record costs a thousand messages. |
| The primary lists the sessions beside each record. | A new field on the busiest stream, for what the record already says. |
| **The client names its session once on a stream, and the server looks for that session's outcome in each record.** | Every change that succeeds writes such a key, so it serves every kind. One pass over the keys, outside the replica's lock. |

What makes a reply final has not changed. The session's secret is checked, since the times of its commits are nobody else's business. A server of 0.2.0 refuses the request, and is then asked record by record, as before.

**A client finds out for itself that it is away from the primary:** no answer on that stream has taken under 2 ms. Asking always would double the replies to clients beside the primary, for no gain.

**Measured** by itself, in one run on a busy machine, as trips for one writer's 4 KiB: from 2.42 to 2.00 at a centre that prefers the primary's site, and from 2.44 to 1.91 at one that prefers the other.
The sites' own mounts took 1.4 to 1.5 in the same runs, so the centre is half a trip behind them, as the floor is.
