# X3792. After a power cut, a site of two stores needs both

- **Found by:** a review of what X1663 left, as KJ43.
- **Shows:** one of a site's two stores dies in a power cut. The grid is read-only until it is started, on an empty disk if need be.
- **Cause:** either store may record a membership alone, so that one's death stops no failover. So the silent one may be all that knows the voters' disks to be old.
- **Open.** No fix has been tried. With two stores, either a failover or a restart must need both, and restarts of a majority are rarer.
- **Test:** `TestX3792...` in `internal/testing/sim`, which is expected to fail.
