# X3957. A promotion goes on without slow stores

- **Found by:** a review of what [KJ5](KJ5-a-promotion-confirmed-changes-before-a-store-knew.md) left.
- **Shows:** in the simulation, the stores take 5 s over a write. The promoted site confirms a change, and its servers and the witness go back to older disks. The site that was given up then takes the lease.
- **Cause:** the first commit waited for the stores only for a lease, since it could not tell slow ones from lost ones. If the primary was elected again before it had named keepers, nothing waited at all.
- **Fix:** beside each order to remember goes a question that needs no disk. The promotion waits while a store that lacks the record answers that, for up to 20 s. Later epochs do the same until keepers are named.
- **A wrong first try** also waited for stores that keep another history, and so never take the record. `TestKJ15...` showed it.
- **Not chosen:** a wait in `twinfs promote` alone, since clients' changes are confirmed whatever the command says. Nor a wait with no limit, since a hung disk would then block the last remedy.
- **Cost:** a promotion whose stores run, but cannot write, takes 20 s. Until it has named keepers, each failover takes a lease longer if the stores are down.
- **Still open:** [X4080](X4080-a-promotion-without-stores-can-be-forgotten.md).
- **Tests:** `TestX3957...` in `testing/sim`.
