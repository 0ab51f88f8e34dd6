# A store without a primary allows a day for clocks

Grants expire by a clock that the primary passes to every server. An audit stepped the clocks of eleven machines by hours, cut the power, and
started one site alone. With no primary, each server had only its own clock, and stores took fresh grants for expired: one flagged read in
five failed with `EACCES`, 26,296 in all. That broke the fifth promise. The options were reasoned:

- *Judge no expiry without a primary.* Any grant that was ever given would then work again, a revoked user's too.
- *Have the store ask its site's metadata servers for their clocks.* It is exact, but the two differ, and it needs a new request that stale servers answer.
- **Allow a day, for reads, while no primary has answered for 3 s.** Certificates already need clocks to agree that well. The cost is that
  someone revoked in the last day can, during such an outage, read again the generations for which they had kept a grant.
