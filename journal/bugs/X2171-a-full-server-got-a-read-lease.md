# X2171. A server that was about to be dropped as full was given a read lease

- **Found by** the whole-grid simulation: seed 179943818087600 at dc1f459f. `voter-disk-fills` held saves for 3.2 s, where 3 are allowed.
- **Cause:** the primary's disk filled, and it restarted. Its successor, elected 1.6 s later, gave it a read lease, and proposed its drop 19 ms after. It then stopped again, before it could give the lease back, and commits waited 1.5 s more.
- **Fix:** a server that can be spared as full gets no read lease. With only that change the seed passes.
- **Test:** `TestX2171...` in `internal/testing/sim`.
- **Cost:** its reads go to its neighbour a moment sooner.
