# X3591. One full server stops all saves while its site catches up

- **Found by:** independent testing of the core's fixes.
- **Class:** other promise.
- **Promise:** runbook.md gives `ENOSPC` only "if neither of a site's metadata servers has room".
- **Showed:** one of Southmere's servers had a full disk, and saves went on. The site died and returned. Every save gave `ENOSPC` until the other server had caught up. The status said that the full one "cannot be spared". Release 0.3.0 goes on saving.
- **Cause:** the fix of X3002. `farSiteLacksOnlyRoom` is true if any server of a site that is out says that it is full, whatever keeps the site out.
- **Fix:** both of the site's servers must say that they are full.
- **Test:** `TestX3591OneFullServerAtAnAbsentSiteRefusesNoSave`.
