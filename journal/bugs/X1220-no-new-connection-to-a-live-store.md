# X1220. Saves gave `EIO` while no new connection got through to stores that were running

- **Found by** a run of a returning site on [205 nodes of one machine](../171-runs-at-scale-up-to-0.2.0.md#the-three-failures-again-on-one-machine).
- **Showed:** 120 saves failed with "no store at northgate can take a copy". The primary heard every store throughout, and no disk had a fault.
  All were at the site that had stayed, whose mounts had had no use for a connection to the returning stores.
- **Cause:** a store counted as [only slow](O5-slow-stores.md) only while its connections were accepted and left waiting. Those that were dropped or closed used up a save's 15 s, or a read's 4.
  A full accept queue, relay or firewall table does that. In this run it was the emulated link ([X1221](X1221-the-link-ran-out-of-descriptors.md)), by inference: the logs do not say.
- **Fix:** such a store is waited for while it is listed as up and its site's metadata servers answer this client (`peer.jammedLocked`), for up to two minutes.
  That outlasts the idle connections that take the room. A connection that is refused still counts as a dead store.
- **Test:** `TestX1220...` in `test`, which gave the same error. It closes connections; no test drops them.
- **Cost:** behind a firewall that silently drops the stores' ports, calls wait two minutes before they fail. When all of a site's stores lose power and its metadata servers do not,
  a save fails a few seconds later, as its 15 s start when they are listed as down.
- **Not covered:** a copy that the primary has made for a save, which has [5 s](X480-a-save-fails-as-a-site-returns.md) to reach a store. O15's stores that are not listed as up.
