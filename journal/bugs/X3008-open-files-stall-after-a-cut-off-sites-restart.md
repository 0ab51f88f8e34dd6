# X3008. Open files stall after a cut-off site's restart

- **Found by** independent testing of the core.
- **Class:** other promise. It costs only time.
- **Promise:** PR39: reads settle for a flagged answer within 4 s.
- **Showed:** Southmere was cut off, and then restarted. Ten seconds later, the first reads of files that had been open took 6 s each, and later ones 0.7 s.
- **Cause,** by reading: the restarted store does not know the grant's clock, and calls the grant expired. `tryEach` (`client/storeclient/read.go`) then waits for the copy behind the cut, before it lets the grant be renewed.
- **Fix:** once a store has refused the grant, those that seem to be out of reach are not tried before it is renewed.
- **Test:** `TestX3008...`
