# X1002. A server could be elected in an epoch below its journal's

- **Found by** a reader of `Replica.unfit`.
- **Showed,** in the simulation: a majority had old memberships, and one of them a newer journal. That server was elected in an epoch that had been used, and stopped on a broken invariant.
- **Cause:** a bid took its epoch from the membership alone.
- **Fix:** such a server is unfit, so writes wait for `twinfs promote`, whose epoch now passes the journal's too.
- **Cost:** none while any majority remembers.
- **Test:** `TestX1002...` in `internal/testing/sim`.
