# X4080. A promotion without stores can be forgotten

- **Found by:** a review of what [X3957](X3957-a-promotion-goes-on-without-slow-stores.md)'s fix left.
- **Shows:** in the simulation, a site is promoted while its stores are down, and confirms a change. Its servers and the witness go back to older disks. The site that was given up then takes the lease.
- **Cause:** no disk is left that knows of the promotion.
- **Open.** After the rollback, every disk is as in a run with no promotion, in which the grid must resume by itself. So no rule for resuming can help.
  Only a promotion that confirms nothing without stores could. But a change must be committed to remove a lost store or add another, and `promote` is the documented way on when stores are lost.
- **Tried:** `awaitRecord` never gives up on the stores, by `&& !k.promoting()` in its test of patience. Nothing is confirmed without them, so nothing is lost, but the promotion never yields a primary.
  Four of the simulation's 27 tests of promotions fail: this bug's, `TestX3957APromotionOutlastsStoresWhoseDisksHang`, `TestKJ15TwoSites...` and `TestASiteWithTooFewStoresIsNotLeftAlone`. A grid that had lost those stores could never write again. It was not kept.
- **Not built:** confirming only changes to the list of stores until half have the record. Removing the silent stores would end that wait, and leave the same loss if they came back.
- **Test:** `TestX4080...` in `testing/sim`, which is expected to fail.
