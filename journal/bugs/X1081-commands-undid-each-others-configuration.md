# X1081. `node` commands undid each other's changes to `cluster.toml`

- **Found by** a tester of the operator's tools.
- **Showed:** two `node replace` at once both exited 0, and one was in the file. A `node remove` that had waited undid all that had been done meanwhile.
- **Cause:** each wrote back the copy that it had loaded at its start.
- **Fix:** `Grid.Update` locks the file, reads it again, and makes just that change.
- **Cost:** the file system must have `flock`. An editor takes no such lock.
- **Test:** `TestX1081...` in `test`.
