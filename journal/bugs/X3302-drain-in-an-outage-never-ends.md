# X3302. A drain in an outage could stop short until the other site returned

- **Found by** the whole-grid simulation, with the fault `sole-site-drains`.
- **Showed:** the store still had 6 copies after a minute, so it could not be removed. Nothing was lost.
- **Cause:** repair left a blob alone if only the absent site could improve it. That took in one that was still inline with a first copy made, and one with two good copies besides the leaving one.
- **Fix:** a leaving copy is reason enough to look at a blob.
- **Test:** `TestX3302ADrainInAnOutageEnds` in `meta/repair`.
- **Cost:** during such a drain, the primary walks the queue of single-site blobs.
