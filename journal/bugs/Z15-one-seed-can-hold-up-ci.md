# Z15. One seed of the simulation could hold up all of CI

- **Found by** a run of CI, in which seed 179948203532621 was stopped by hand after 11 minutes.
- **Showed:** the other processors were idle meanwhile, since real grids waited for the simulated ones.
- **Cause:** the seed is only slow: at 974250a9 it passes, in 373 s of a processor. It draws the smallest journal and `long-outage`, which keeps the whole load running for up to 12 virtual minutes. Pebble is flushed for each 32 KiB of journal, so compactions grow with the namespace: they took 39% of the time at the sixth minute, and 47% at the eighth. The search of the disks for canaries took 10%. `simdisk.syncDir`, the first suspect, was under 3%.
- **Fix:** `.ci/run` goes on after six minutes, and collects the last seeds' verdicts later. A shorter limit would fail sound seeds, and a shorter outage would test less.
- **Test:** none. It cost time, and gave no wrong answer.
