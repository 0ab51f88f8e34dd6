# X623: another descriptor's `fsync` vouched for what a promotion had given up

- **Found by** a tester of X553's fix.
- **Showed:** as X553, if one descriptor wrote and another, such as `sync FILE`'s, was synced.
- **Cause:** each descriptor looked only at its own saves.
- **Fix:** those of all the file's writers count, at any open, `fsync`, `close` or release.
- **Test:** `TestX623...`.
- **Cost:** X553's one `EIO` can reach the file's other descriptors sooner.
