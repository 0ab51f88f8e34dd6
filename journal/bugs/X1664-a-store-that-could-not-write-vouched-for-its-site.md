# X1664. A store that could not write let its site be left alone

- **Found by** comparing the store with the simulation's, in [an attack on the keepers](../175-attacking-the-keepers.md).
- **Showed:** before it drops the other site, a primary asks its own site's keepers for the present milestone. A store that had it answered at once, even if another program had filled its disk.
  The drop could then not be recorded, so the site could neither commit nor let the other back in. Only the store's answer was reproduced.
- **Fix:** a store refuses every order to remember while its last write of a milestone has failed.
- **Not taken:** writing for every such question, which would add a sync to each site's failover.
- **Test:** `TestX1664...` in `internal/store`.
