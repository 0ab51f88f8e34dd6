# X2172. Two earlier outages tripled the wait for a dead store

- **Found by** the whole-grid simulation. After `site-dies` and `site-hangs`, `store-dies` held a save for 3.14 s, until the store was back.
- **Cause,** by reading, as that build was not kept: the end of any outage counts as a revival, and two within 10 s got a store [4.5 s of silence](O5-slow-stores.md) in place of 1.5.
- **Fix:** such a store is pinged. Once it has answered promptly for a second, it gets the longer silence only if it had been busy for half a second when that began.
- **Rejected:** not counting an outage of a whole site, since a site whose stores are all slow looks the same. Forgetting the revivals, since a long upload to stores that stall every few seconds would never finish.
- **Test:** `TestX2172...` in `storeclient`.
- **Cost:** up to five pings a second to such a store, for ten seconds at most.
- **Left:** a store that dies in the midst of long work, within 10 s of the second such outage, still costs 4.5 s.
