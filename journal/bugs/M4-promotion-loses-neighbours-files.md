# M4. A promotion destroyed files that the promoted site had

**Found by** the review of 0f0cbb5.

**Showed.** The order went to a server that had been out of sync, whose neighbour started a moment later and voted for it. The neighbour's newer journal was set aside, and the stores deleted the bytes.

**Cause.** A forced bid looked for a newer journal only at the other site, and only when the order came.

**Fix.** A forced server does not stand while its neighbour shows a newer journal; the neighbour takes the order over. If the neighbour is silent, the plan names it,
and deletion stops at both sites, so that `twinfs salvage` can recover what it had.

**Tests.** `TestM4...`, in `test` and `internal/testing/sim`.

**Cost.** A new field, `Membership.forced_unsure`. After a promotion past a silent neighbour, neither site frees orphans until the operator says so.
