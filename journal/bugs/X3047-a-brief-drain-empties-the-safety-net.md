# X3047. A brief drain empties the safety net

- **Found by** independent testing of the operator's tools.
- **Class:** loss.
- **Promise:** the net keeps files for seven days. quotas.md excepts a site with less than a fifth of its room free, and does not say that a drain counts as that.
- **Showed:** a nearly full grid got a new store at each site, which left over a quarter free. A file was deleted through WebDAV. One new store, still empty, was drained, and put back three seconds later. The file was gone for good, though no save had needed its room. `node drain` had said that `undrain` undoes it.
- **Cause:** `roomForSafetyNets` (`meta/sessions/safetynet.go`) leaves out the room of a store that is draining or given up, and the next sweep evicts at once. So a new store that is off for ten minutes should do the same.
- **Fix:** such a store's room counts, until the others have less than a sixteenth free.
- **Cost:** a drain that needs the nets' room waits for them to expire, or for `trash empty`.
- **Test:** `TestX3047...`.
