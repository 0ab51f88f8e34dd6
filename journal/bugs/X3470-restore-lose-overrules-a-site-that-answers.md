# X3470. `restore --lose` overrules a site that answers

- **Found by:** independent testing of the operator's tools.
- **Class:** loss.
- **Promise:** recovery.md: `--lose` "gives up whatever the site has, unless it answers".
- **Showed:** Southmere was taken to be gone, but its servers were running again, with their disks, five seconds before the restored one started. The grid went back to the backup, and a newer file was gone. That happened in 3 of 12 fresh grids with no fault, and always if Southmere answered a second late.
- **Cause:** with `LoseOtherSite`, `Pending.Judge` awaits only the neighbour and the witness, and `settleRestore` acts at the first tick at which it has heard them. A server that has not yet connected counts as gone.
- **Fix:** a server is given up only if no voter in reach hears it, 10 s after the neighbour and the witness have answered.
- **Test:** `TestX3470ASiteIsGivenUpOnlyAfterALongSilenceToAll`.
- **Cost:** such a restore takes 10 s longer.
