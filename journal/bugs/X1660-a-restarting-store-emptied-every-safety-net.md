# X1660. Restarting the one store with room emptied every safety net

- **Found by** reading, in [an attack on the safety net](../174-attacking-the-safety-net.md).
- **Showed:** as soon as all of a site's running stores were full, the nets were allowed no bytes at all. A restart of the one store with room was enough, or a full store's being the first of its site to return from an outage.
  The other way round, the room of stores that were draining or given up counted as free, so the nets gave way only once saves were refused.
- **Fix:** the special case is gone. A site's room is that of its stores which are up or expected back.
- **Cost:** while the only store with room is down, saves get `ENOSPC`, and the nets keep their bytes. That ends when it returns, or is given up.
- **Test:** `TestRoomForSafetyNets` in `internal/meta/sessions`. One of its rows had demanded the fault.
