# X952. Five empty voters began a new grid if the stores were away

- **Found by** X951's fixer, by reading.
- **Showed:** what was left of [X951](X951-five-empty-voters-began-a-new-grid.md). If no store that had been in use answered, the voters served an empty namespace, unflagged.
  What was done in it was given up when their own disks returned.
- **Cause:** a store that was silent was taken to have no past, so that a new grid's voters could start before its stores.
- **Fix:** the first epoch begins only once every store in the configuration has told one server that it was never in use (`askOfPast`).
- **Cost:** a new grid has no primary until all its stores have been started. One that is not ready must be left out of `cluster.toml`, and added later.
- **Tests:** `TestX952...` in `test` and `internal/testing/sim`.
