# KJ5. A promotion confirmed changes before any store knew of it

- **Found by** a review of [the journal](../135-the-stores-remember.md), and reproduced in the simulation.
- **Showed:** a promoted site confirmed a change. Its servers and the witness at once went back to older disks. The site that had been given up then took over, as if nothing had happened.
- **Cause:** a promotion's membership names no keepers, so nothing waited for the stores.
- **Fix:** its first commit waits for half of the site's configured stores, for up to a lease. The other gap, in an upgrade, went with protocol 5.
- **Test:** `TestKJ5...` in `internal/testing/sim`.
- **Cost:** a promotion whose stores are silent takes 1.6 s longer.
- **Not covered:** that promotion then goes on unrecorded. It must, since the order is the remedy for lost stores.
- **Later:** [X3957](X3957-a-promotion-goes-on-without-slow-stores.md) has it wait longer for stores that run.
