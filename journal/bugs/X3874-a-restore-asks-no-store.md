# X3874. A restore or a new snapshot asks no store

- **Found by:** independent testing of the operator's tools.
- **Promise:** a restore vouches for the files that it puts back, and a snapshot for its project (limits.md).
  That page excepts a disk that fails between its answer to a save and the `close`. Here the disk was lost before the command began.
- **Showed:** within about a second of a store's loss, `trash restore` and `snapshot create` succeeded at once. After the other site's loss the file gave `EIO`.
  Five seconds later, the same commands have a copy made, and the file survives.
- **Cause:** as in Q32, the primary has yet to miss the store. `vouchFor` and `vouchForProject` in `internal/meta/namespace/vouched.go` go by the catalog, and `internal/meta/primary/confirm.go` asks the stores only for a save.
- **Fix:** a restore first hears from the stores of its files, and a new snapshot from all stores.
- **Test:** `TestX3874...`.
- **Cost:** one more round trip between the sites for each, and a wait for a dead store to be missed.
