# X903. A small file that had been confirmed at both sites was moved to one

- **Found by** a tester of the core.
- **Showed:** a file was saved inline at a sole site. The other returned with full stores, and an `fsync` confirmed it at both. That site left and returned again, the first was lost, and the file gave `EIO`.
- **Cause:** a blob's record names the sites that its save reached, and not those that have caught up on its bytes since. So in the second absence it was destaged to one site, and the other gave up its bytes by catching up.
- **Fix:** with one site away, only what was saved in that same absence is destaged (`catalog/absence.go`).
- **Cost:** a new key, which release 0.1.0 ignores. Other inline bytes wait for the site's return.
- **Test:** `TestX903...` in `meta/catalog`.
