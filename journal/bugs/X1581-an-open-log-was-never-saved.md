# X1581. A running job's log was empty on every other machine

- **Showed:** for as long as the job kept it open. It was lost with the job's node.
- **Cause:** written bytes waited for `close`, without limit.
- **Fix:** bytes that extend a file are saved in the background ([151](../151-background-saves.md)).
- **Cost:** a save every 4 s for each file that is growing.
- **Tests:** `TestX1581...` in `test/posix`, and `TestUnaskedSaves` in `internal/client/files`.
