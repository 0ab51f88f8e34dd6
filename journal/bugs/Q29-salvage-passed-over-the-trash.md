# Q29. `salvage` passed over what the lost history had in its trash

- **Found by:** independent testing of recovery.
- **Showed:** it recovered nothing, and advised the release.
- **Cause:** it looked only at the newest contents of inodes with a name.
- **Fix:** it also recovers whatever a trash, a safety net, a version or a snapshot kept, unless the grid has those extents for that file.
- **Test:** `TestQ29Q30Q4ASalvageListsAllThatTheLostHistoryHad`.
