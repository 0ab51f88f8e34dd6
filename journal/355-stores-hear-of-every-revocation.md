# 355. Stores hear of every revocation

A store asked the primary only about credentials that it had just served. So an idle client had a second at each store, at any time in its grant's five minutes ([A36](bugs/A36-stores-served-a-revoked-credential.md)).

The options were reasoned about, and none was timed.

| option | why, or why not |
|---|---|
| Go on asking about each credential for five minutes | It misses a store that the client has not yet used |
| Always ask before serving a credential that has been idle | A round trip, perhaps to the other site, on many first reads |
| Send the stores each revocation | A store would need the rules for serials, tokens' times, removed accounts and restores. One `user sync` can remove thousands |
| Send a number that changes with every revocation | Chosen. The rules stay in one place, and a heartbeat's answer grows by a few bytes |

The number is a count in the accounts' table of counters, together with the keys' era, which a restore or a forced promotion raises. For ten minutes after a store sees it change, a credential's first request asks for a heartbeat at once, and waits for it. A store that starts takes any number but zero for a change.

A request waits no longer than 3 s from the primary's last answer, so reads go on at a site that is cut off. There a grant runs its course, as before.

Release 0.3.0 ignores both the key and the field, so neither is behind the gate. The fix holds once the primary and the store are both newer.
