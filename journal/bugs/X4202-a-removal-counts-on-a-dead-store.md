# X4202. A store's removal counts on another that has just died

- **Found by:** `TestT11...`, once, in a whole run of CI on 0317a1d0.
- **Showed:** all of Southmere's stores were wiped, and one of Northgate's was killed and given up. `node remove` said that its disk could be reused, though that had the last copies. The primary missed the first of Southmere's stores 18 ms later.
- **First guess, wrong:** that a slow wipe had left time for new copies. Gaps of up to 6 s changed nothing.
- **Cause:** a store counts as up for seconds after its death, and the removal went by that.
- **Fix:** it first hears from every store, or waits until that is missed, as a snapshot does.
- **Test:** `TestX4202...` in `meta/repair`. `TestT11...` is unchanged.
