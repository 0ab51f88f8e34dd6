# X3496. A rollback is "not authorized" after write-behind

- **Found by:** independent testing of random rollbacks by an ordinary user.
- **Class:** other promise.
- **Promise:** a rollback on a mount's paths works with no credential.
- **Showed:** just after `mkdir -p` in a write-behind directory, even with a `sync`, the rollback stopped with "inode was not reached by a look-up; run `twinfs login`". Three seconds later it worked. 0.3.0 does the same.
- **Cause:** `noteGiven` in `agent/signatures.go` remembers none of a history's signatures. So `check` looks the inode up, and probably gets the shadow's own signature, which differs.
- **Fix:** it remembers those of a history too.
- **Test:** `TestX3496...` in `internal/client/agent`.
