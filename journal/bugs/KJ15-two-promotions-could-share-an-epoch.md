# KJ15. Two promotions could share an epoch, or their numbers

- **Found by** a review of what X800 left, and reproduced in the simulation.
- **Showed:** each site was promoted, the second with no record of the first, and with a clock that was behind. Both began the same epoch, so a mount would see no leap.
- **Cause:** only the clock set them apart, and a client looked only for a leap forward.
- **Fix:** each site has forced epochs of its own, 2,000 from any of the other's. The jump in numbers follows from the epoch, so that differs too. A leap back counts as a leap.
- **Test:** `TestKJ15...` in `internal/testing/sim`.
- **Not covered:** two promotions of one site whose own disks have forgotten the first, and a forgotten history of over 1,000 failovers or 32,000 sessions. Those can still meet by chance.
