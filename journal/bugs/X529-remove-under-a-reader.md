# X529: `node remove` took contents from under a reader

- **Found by** a tester of the operator's tools.
- **Showed:** a file was overwritten while it was being read. The stores were drained and removed, with no `--force`, and the read failed part way.
- **Cause:** draining moves only what files have, and the check counted nothing else.
- **Fix:** the primary refuses while it keeps such contents for a reader, and the command waits.
- **Test:** `TestX529AStoreStaysWhileItsOverwrittenContentsAreRead`.
- **Cost:** it waits for as long as the file is open, even if the other site has the contents, and for silent clients' sessions to end.
- **Not covered:** a reader that has not yet reported its open, which takes one keep-alive.
