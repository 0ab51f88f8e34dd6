# X555: after a restore, running stores kept what another history had told them

- **Found by** a tester of the operator's tools.
- **Showed:** with stores that had moved since the backup, or had joined an empty grid meanwhile, reads and large saves failed while `status` was clean.
- **Cause:** a restore adds one to each store's incarnation, so that it registers. A store that had registered exactly once since had that number already.
- **Fix:** a store is also told to register if the catalog never gave its incarnation out.
- **Test:** `TestX555...`.
- **Cost:** none.
