# S9 = T11. `node remove` gave up the last copies without `--force`

- **Found by** the review of 0f0cbb5.
- **Showed:** with the other site away, a given-up store was "drained" and "its disk can be reused", while files could not be read.
- **Cause:** the check counted copies on stores that were down, and a given-up store has an empty index.
- **Fix:** a store that is down or in doubt is removed only if every file has a copy at a site whose stores all answer. `drain` no longer calls it drained.
- **Test:** `TestS9AStoreWithTheLastCopiesIsNotRemovedWithoutForceWhileTheOthersAreOutOfReach`, `TestT11AStoreThatMayHoldTheLastCopyIsNotRemovedWithoutForce`.
- **Cost:** totals are by site, so with another store down at each site it refuses even if no file depends on it.
