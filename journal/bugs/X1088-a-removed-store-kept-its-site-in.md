# X1088. A removed store that still ran kept a site with no stores in the grid

- **Found by** a tester of the core.
- **Showed:** once the site's other stores had died, every save failed, and the grid never went single-site ([X61](X61-site-with-no-stores.md)).
- **Cause:** its attempts to register counted as a store's signs of life.
- **Fix:** they do not. One that is only drained still counts: it is alive, and `node undrain` ends the wait.
- **Cost:** none.
- **Test:** `TestX1088...` in `meta/repair`.
