# Q21. With `sites` in the other order, `node release` released the wrong site

- **Found by:** independent testing of recovery.
- **Showed:** Southmere deleted the files that awaited salvage, though only Northgate was named.
- **Cause:** requests carry a site's index in the sender's file, and nothing compared the orders.
- **Fix:** every handshake compares a checksum of the order of the sites and the metadata servers. The status names whoever is refused.
- **Test:** `TestQ21APeerWithTheSitesInAnotherOrderIsRefused`.
- **Cost:** none. A peer of 0.3.0 tells no order, and is not checked.
