# X3008. Open files stall after a cut-off site's restart

- **Found by** independent testing of the core.
- **Class:** other promise. It costs only time.
- **Promise:** reads settle for a flagged answer within 4 s.
- **Showed:** Southmere was cut off, and then restarted. Ten seconds later, the first reads of files that had been open took 6 s each, and later ones 0.7 s.
- **Cause,** by reading: the restarted store does not know the grant's clock, and calls the grant expired. `tryEach` (`client/storeclient/read.go`) then waits for the copy behind the cut, before it lets the grant be renewed.
- **Fix:** once a store has refused the grant, each other has a second to begin, and then the grant is renewed, without the cache's second try. Skipping the stores that are listed as down was tried first, but a cut-off site lists them as up.
- **Test:** `TestX3008...`
- **Cost:** the first read still takes 2.5 s, of which the store spends 1.5 s before it refuses.
