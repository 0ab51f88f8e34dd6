# X2170. A read gave `EACCES` because a store could not date a new grant

- **Found by** the whole-grid simulation, in `chaos`.
- **Cause:** with no primary, a metadata server restarted and began [a clock of its own](../061-expiry-by-steady-clocks.md). A store that was cut from it asked its neighbour, which did not know that clock. So each new grant was refused as expired.
- **Fix:** if grants that have just been given are still called expired, a read or an upload fails as out of reach (`EIO`), and says why.
- **Rejected:** the store's saying "out of reach" whenever a server is silent, since a client would then keep a grant whose clock has died with a site. Its going by the date, since that honours more old grants.
- **Test:** `TestX2170...` in `files`, for reads. No test covers uploads.
- **Left:** that read still fails. It takes a cut link, a restart and a cut within the site, together.
