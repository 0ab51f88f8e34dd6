# A store without a primary allows a day for clocks

Grants expire by a clock that the primary passes to every server. An audit stepped the clocks of eleven machines by hours, cut the power, and
started one site alone. With no primary, each server had only its own clock, and stores took fresh grants for expired: one flagged read in
five failed with `EACCES`, 26,296 in all. That broke the fifth promise. The options were reasoned:

- *Judge no expiry without a primary.* Any grant that was ever given would then work again, a revoked user's too.
- *Have the store ask its site's metadata servers for their clocks.* It is exact, but the two differ, and it needs a new request that stale servers answer.
- **Allow a day, for reads, while no primary has answered the store for 3 s.** Certificates already need clocks to agree that well.

We first reckoned the cost as a revoked user reading again what they had read before. A review showed that it is more. A grant
names a file, not a generation, and the names of copies can be guessed, so later contents of that file can be read too. And one
store's losing touch is enough: it need not be a site's outage. The second option would remove this cost, and is the better one.

Uploads are judged as before. Two saves that waited through a power cut of every server, with those clocks, got `EACCES` from `close`.
