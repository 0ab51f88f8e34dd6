# Y32. A sole site with one store was not read-only

- **Found by:** independent testing of outages.
- **Showed:** `cp` emptied a file, and then got `EIO`.
- **Cause:** only metadata servers were counted.
- **Fix:** [the primary says so](../337-can-the-grid-write.md), and clients refuse to open files for writing.
- **Test:** `TestY32...`, in `testing/sim`, `metaclient` and `test`.
