# X952. Five empty voters begin a new grid if the stores are away (open)

- **Found by** X951's fixer, by reading.
- **Shows:** what is left of [X951](X951-five-empty-voters-began-a-new-grid.md). If no store that has been in use answers, the voters serve an empty namespace, unflagged.
  What is done in it is given up when their own disks return.
- **Cause:** a store that is silent is taken to have no past, so that a new grid's voters can start before its stores.
- **Done:** the new grid refuses those stores when they return, so it saves nothing to them and deletes nothing, unless an empty store has joined first.
- **Left to try:** waiting for every store's answer, or for a mark that `twinfs init` leaves. Either changes how a grid is first started.
- **Test:** `TestX952...` in `internal/testing/sim`, expected to fail.
