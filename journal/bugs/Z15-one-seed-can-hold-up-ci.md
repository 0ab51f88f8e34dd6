# Z15. One seed of the simulation can hold up all of CI

- **Found by** a run of CI, in which seed 179948203532621 was stopped by hand after 11 minutes.
- **Showed:** the other processors were idle meanwhile, since real grids wait for the simulated ones.
- **Cause:** the seed is slow, but its clock keeps advancing. It draws `long-outage`, which keeps the whole load running for up to 12 virtual minutes. A replay on a busy machine reached 4 virtual minutes after 3 real ones, 8 after 12, and 10 after 20, when it was stopped. Whether it would have passed is not known. One stack sample was in `simdisk.syncDir`, growing a slice of 150 KB for a compaction: profile that first.
- **Fix:** none. A shorter limit would fail sound seeds, and a shorter outage would test less.
- **Test:** none. It costs time, and gives no wrong answer.
