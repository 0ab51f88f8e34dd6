# X191: a busy store that answered pings gave EIO

- **Found by** a fault test.
- **Showed:** a few of O15's 1,000 reads failed at stores that were listed as up, and were answering that client's pings.
- **Cause:** a large read has a connection of its own, whose handshakes ran out of time. Only a store that had been given up for its silence was waited for, and the pings kept it from being silent.
- **Fix:** a handshake that runs out of time counts like silence, and the next ping's answer like a late one (`peer.unansweredLocked`). That serves saves too.
- **Test:** `TestX191AReadWaitsForASecondConnectionToABusyStore`.
- **Cost:** as for [O5](O5-slow-stores.md), such a wait lasts up to ten minutes.
