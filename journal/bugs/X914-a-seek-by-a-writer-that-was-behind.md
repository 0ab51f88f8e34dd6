# X914. `SEEK_HOLE` gave `EIO` to a user who may only write

- **Found by** a tester of the clients.
- **Showed:** another program on the mount had read the file, and an `fstat` had shown a newer save.
- **Cause:** the old layout had no gap, so the seek went the reader's way, which X241's fix had avoided: it fetched a withheld layout until it gave up.
- **Fix:** it never goes that way.
- **Cost:** none.
- **Test:** `TestX914...` in `client/files`.
