# E3. A site with no stores was let back in, and saves left files empty

- **Found by:** independent testing of outages.
- **Showed:** after the sole site lost a metadata server, truncations succeeded, and each `close` gave `EIO` after 50 s.
- **Cause:** changes could be committed, so the grid counted as writable, though no save could.
- **Fix:** [the primary says so](../337-can-the-grid-write.md), and clients refuse to open files for writing. The finding that a site has no stores now outlasts its rejoining.
- **Test:** `TestE3...`, in `testing/sim` and `repair`.
