# X3825. Slow stores hold up a failover

- **Found by:** a review of the journal, in [175](../175-attacking-the-keepers.md).
- **Shows:** in the simulation, with 5 s for each of the stores' writes, no save is made within 5 s of a site's death.
- **Cause:** the new epoch and the drop are each synced at the stores before anything is committed.
- **Open.** No fix was tried. One of those writes must stay, or voters on old disks could lose confirmed saves.
- **Test:** `TestX3825...` in `testing/sim`, marked.
