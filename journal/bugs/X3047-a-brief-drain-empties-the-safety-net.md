# X3047. A brief drain empties the safety net

- **Found by** independent testing of the operator's tools.
- **Class:** loss.
- **Promise:** PR128: the net keeps files for seven days. quotas.md excepts a site with less than a fifth of its room free, and does not say that a drain counts as that.
- **Showed:** a nearly full grid got a new store at each site, which left over a quarter free. A file was deleted through WebDAV. One new store, still empty, was drained, and put back three seconds later. The file was gone for good, though no save had needed its room. `node drain` had said that `undrain` undoes it.
- **Cause:** `roomForSafetyNets` (`meta/sessions/safetynet.go`) leaves out the room of a store that is draining or given up, and the next sweep evicts at once. So a new store that is off for ten minutes should do the same. Read, not patched.
- **Fix:** open. Evict only when saves or repair need the room. Have `node drain` say what it would cost the net.
- **Test:** [the find](../../test/finds/X3047-a-brief-drain-empties-the-safety-net.py).
