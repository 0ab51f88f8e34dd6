# Z13. A primary handed over to itself

- **Found by:** independent testing of outages.
- **Showed:** one switchover in eleven, in a new grid's first second.
- **Cause:** the primary was in the middle of proposing its keepers. A Raft message that had waited for its disk went out after it gave up the lease. The others took it for a candidate's, and held back for a lease.
- **Fix:** giving up the lease drops those messages.
- **Test:** `TestZ13ASwitchoverDuringAProposalMovesTheLease`.
