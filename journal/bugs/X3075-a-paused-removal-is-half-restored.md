# X3075. A removal that paused is half restored

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** other promise.
- **Promise:** `trash restore` brings back the last deleted file of each name, and fails if it left something.
- **Showed:** after a failover in the middle of a removal, the files deleted before it stayed in the trash. The command called them "deleted earlier", and exited 0, even with `--since`. 0.3.0 restores all.
- **Cause:** since 181438a4, `history.RemovalBegan` cuts at a pause of one second if any file of the tree was written just before.
- **Fix:** pauses no longer count. See [340](../340-undoing-a-removal.md).
- **Test:** `TestX3075...`.
- **Cost:** ordinary files that had been deleted earlier come back too, as in 0.3.0.
