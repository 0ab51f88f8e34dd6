# S7: while a site was away, refused uploads were never deleted

- **Found by** the review of 0f0cbb5.
- **Seen:** a user with a quota of 1 MiB filled the stores by retrying a save that got `EDQUOT`.
- **Cause:** every orphan was kept while a site was out of sync, since that site might know whose it is.
- **Fix:** an orphan that its store made in its present incarnation, after taking an order from the present primary, belongs to no other history. It is judged as usual. Older ones still wait for the site.
- **Test:** `TestS7RefusedSavesDoNotFillTheStoresForGoodWhileASiteIsAway`.
- **Cost:** none. Each failover or store's restart during an outage leaves the orphans of that moment until the site is back.
