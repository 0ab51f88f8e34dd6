# X1663. After a power cut, a site of two stores waited for one that had been given up

- **Found by** [an attack on the keepers](../175-attacking-the-keepers.md), in the simulation.
- **Showed:** one of a site's two stores had been dead for any length of time. After a power cut the grid stayed read-only until an operator acted.
- **Cause:** a store that is given up stayed a keeper while its site had fewer than three. Over half of two is both.
- **Fix:** it does not stay beside only one other. It knows nothing that the other does not, and is named again when it returns.
- **Left:** a store of two that dies in the power cut itself, or within `store_gone_after` before. It may be the only one that has the last membership.
- **Test:** `TestX1663...` in `internal/testing/sim`.
