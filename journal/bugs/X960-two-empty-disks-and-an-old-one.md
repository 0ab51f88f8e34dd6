# X960. Two empty disks and an old one let a stale site take over (open)

- **Found by** a tester of X912's fix.
- **Shows:** a site goes on alone. Of its servers and the witness, two then start empty, and the third on a disk from before the sites parted.
  The stale site elects a primary, answers unflagged, and has the newer files deleted as orphans.
- **Cause:** `Voter.forgotten` counts only empty disks, and to the voters this looks like a site's loss and a restart.
  `Repairer.mayBeAnothers` stops guarding once the empty servers have been filled.
- **Tried:** nothing yet. A longer wait in `Voter.Compared` would not do, as it is forgotten at the next restart.
- **Left to try:** `catalog.KeepOrphans` for a site whose servers both came back empty or unvouched while the witness had restarted too. That needs an operator's `node release` after a harmless loss of disks as well.
  Better, stores could remember the highest membership version, and not only the epoch, which does not change here. That changes their format.
- **Test:** `TestX960...` in `internal/testing/sim`, expected to fail.
