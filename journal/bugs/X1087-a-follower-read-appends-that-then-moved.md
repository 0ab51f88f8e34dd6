# X1087. `tail -f` showed some lines twice and missed others, in a log of two machines

- **Found by** a tester of the clients.
- **Showed:** on a mount that had unsaved appends to the file, with no fault. The file itself was right.
- **Cause:** reads showed those appends at the file's end. Another machine's save then took that place, and they moved on.
- **Fix:** a read that reaches such appends saves them first, and ends before any that came meanwhile (`Handle.ReadPlaced`). A mount whose lease is for the whole file need not.
- **Cost:** a commit for each read of a mount's own unsaved appends to a file that it did not make.
- **Not covered:** a mount that knows that it cannot save shows them as before, since trying would drop them. And a page for a mapping or `sendfile` can include an append that is made while it is being read.
- **Test:** `TestX1087...` in `test`.
