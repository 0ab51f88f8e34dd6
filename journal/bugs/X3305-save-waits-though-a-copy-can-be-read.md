# X3305. A save waited for a dead store, though another copy could be read

- **Found by** reading X3452's fix, which caused it. No release had it.
- **Showed:** with the other site out of sync but its stores running, a save waited until the store at its own site was given up.
- **Cause:** the wait for a source overlooked every copy at a site that is out of sync.
- **Fix:** any copy that can be read is a source. Only a store at a site in sync is waited for.
- **Test:** `TestX3305...` in `meta/repair`.
