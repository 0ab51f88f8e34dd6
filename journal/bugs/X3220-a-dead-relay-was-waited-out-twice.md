# X3220. A save waited twice for one dead relay

- **Found by** CI, on seed 179949041332506 of the whole-grid simulation.
- **Showed:** a relay lost power 13 s after an outage of the grid had ended. A save at the centre took 6.1 s, against the 5 s promised.
- **Cause:** the outage had counted as the relays' lateness, which raises the wait from 1 s to 3 s. A client has one pool of relays for metadata and one for contents, and the second began its wait only when the first had ended its own.
- **Fix:** when either pool doubts a relay, the other begins to check it. Each still judges for itself. In the same run, both then left it within 3.5 s.
- **Test:** `TestX3220AClientWaitsOutASilentRelayOnce`.
- **Cost:** one more check whenever a relay is silent for half a second.
