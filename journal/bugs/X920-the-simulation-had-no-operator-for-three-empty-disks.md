# X920. The simulation's disaster had no operator for three empty voters

- **Found by** CI's fixed seeds of the simulation.
- **Showed:** a `disaster` that wiped a site and the witness left the grid read-only, and the seed failed.
- **Cause:** since [X912](X912-three-empty-disks.md) that is right, as those three may have gone on alone. The fault still expected the grid to recover by itself.
- **Fix:** if three voters are still empty once the faults have ended, it promotes the other site, as the status advises. The judge is unchanged, so nothing may be lost. After anything less, nobody helps.
- **Cost:** none.
- **Test:** `twinfs-sim -faults disaster`.
