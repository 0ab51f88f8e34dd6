# K2: both copies of a single-site save went to one machine

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Seen:** with one site down and two stores on each machine, 12 of 60 confirmed files went with one machine.
- **Cause:** copies were counted by store, and placement avoided only the same store.
- **Fix:** a store's machine is the host in its address (`wire.MachineOf`). Clients, repair and compaction place by it, and the catalog counts by it, for saves and before any deletion. At 127.0.0.1 each store is its own machine, so the lab works as before.
- **Test:** `TestK2ASingleSiteSaveSurvivesTheLossOfAMachineThatHasTwoStores`.
- **Cost:** a site whose stores are all on one machine takes no saves while it is alone. A client of 0.1.0 that picks one machine twice is told to upload again. No format changes.
- **Not covered:** one machine under two names, which is X134; copies that 0.1.0 had already placed.
