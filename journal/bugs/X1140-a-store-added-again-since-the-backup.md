# X1140. After a restore, a store that had been added again since the backup was shut out

- **Found by** a tester of the operator's tools.
- **Showed:** a store is removed, a backup is taken, the store is added again under its name, and repair moves last copies to it. After a restore it was refused,
  so 6 of 200 untouched files gave `EIO`. Its log advised `twinfs node add`, which failed, as `cluster.toml` listed it already.
- **Cause:** the restored table has the store as removed.
- **Fix:** while its site keeps what it has, a removed store whose disk has run since the removal may register (`catalog/stores.go`). It comes back draining, so it is read but
  given nothing new. Any other is still refused, and is told of `twinfs node undrain` too. That goes for a forced promotion as well, which was not run.
- **Cost:** it stays draining until `twinfs node undrain`. A store that is removed by force after a restore, without having joined since, can likewise come back draining until its site is released.
- **Test:** `TestX1140...` in `meta/catalog`. With real processes, all 200 files are now back.
