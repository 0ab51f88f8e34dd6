# X4480. A new primary vouches for stores that it has not heard

- **Found by:** `TestEachKindOfFileOnEachKindOfNodeIsHarmedInTurn`, on two cores that other work shared.
- **Showed:** a store had lost a blob while the grid was stopped, and knew it. 0.8 s after the new primary began to serve, the status said that every file was safe at both sites.
  The store had not registered yet. The other site was then killed, and the file could not be read. A store that was not started at all was likewise "up" for 3 s.
- **Cause:** the status waited 300 ms for restarted stores to report, and then took the catalog's word for the rest.
- **Fix:** a store is `unknown` until this primary has heard it. Stores send a heartbeat as soon as they learn of a new primary, so after a switchover that is as a rule within the 300 ms.
- **Cost:** one more heartbeat from each store at a failover. A store of an older build can show as `unknown` for a second after a switchover.
- **Test:** `TestX4480...` in `test`. It failed without the fix.
