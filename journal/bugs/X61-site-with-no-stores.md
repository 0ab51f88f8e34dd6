# X61: with all of a site's stores dead, every save failed until an operator acted

- **Found by** a developer, while working on related bugs.
- **Seen:** a known limit ([47](../047-forced-single-site-mode.md)).
- **Cause:** the membership knew only of metadata servers.
- **Fix:** after 90 s in which each of a site's stores is silent or has a broken disk, the primary leaves the site out as an operator's order would: only with the witness, and only if the other site can take saves alone. A store that reports a full or hung disk is not dead. The site rejoins when a store is heard.
- **Test:** `TestX61SavesGoOnWithoutASiteWhoseStoresAreAllDead`.
- **Cost:** saves fail for those 90 s, or twice that if the lease must move first. A store that is frozen for so long counts as dead.
