# X3007. Saves hang when the lease holder's stores lose the link

- **Found by** independent testing of the core, with cuts between single machines.
- **Class:** hang.
- **Promise:** a client which can reach the lease holder writes through it; the status says what is wrong.
- **Showed:** Northgate's stores lost their path to Southmere, and its metadata servers kept theirs. At Southmere, every save that was too large to go inline hung for all 70 s of the cut. The status said only that every saved file is safe. Northgate's clients went on saving to both sites.
- **Cause:** the primary hears every store, so the grid stays two-site. A Southmere client can get a copy to Northgate only straight or through a store of its own site, and both ways are cut.
  By reading, it takes a store that is listed as up for jammed (`jammedLocked`, `client/storeclient/slow.go`), waits, and in the end gives `EIO`. It tells the primary nothing.
- **Fix:** a client that reaches a site's metadata servers, and none of its stores, connects through those servers. Stores reach one another likewise. See [386](../386-ways-round-to-the-stores.md).
- **Test:** `TestX3007AConnectionGoesRoundACutPathUntilThatHeals`.
- **Cost:** the first save waits up to 10 s. Contents then pass through a metadata server.
