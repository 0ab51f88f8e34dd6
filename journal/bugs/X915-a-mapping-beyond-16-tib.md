# X915. A mapping that had touched a page beyond 16 TiB could save no store

- **Found by** a tester of the clients.
- **Showed:** `msync` gave `EIO`, even for a store at the file's start.
- **Cause:** a page's twin was kept at its own offset in a local file, which ext4 refuses beyond that.
- **Fix:** twins are given places in the order that they come.
- **Cost:** none.
- **Test:** `TestX915...` in `client/files`.
