# C4. Long after a cut, each command waited 5 s for its `EROFS`

- **Found by:** independent testing of outages.
- **Showed:** a mount refused at once.
- **Cause:** a new client allowed for a failover that had only just begun.
- **Fix:** a server says when it has heard no majority, or no server in sync, for 7 s. A new client that reaches only such servers gives the others one second.
- **Test:** `TestC4ANewClientAtASiteThatHasLongBeenCutOffWaitsForNoFailover`.
