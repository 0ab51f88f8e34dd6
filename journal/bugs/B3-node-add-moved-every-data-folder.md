# B3. `node add` changed every node's data folder

- **Found by:** independent testing of the operator's commands.
- **Showed:** whole paths below the file's folder became relative. With the file installed elsewhere, the grid restarted empty.
- **Cause:** `Save` made relative whatever it could.
- **Fix:** a path is written as it was typed, by `init` too.
- **Test:** `TestB3AndB5ACommandChangesOnlyItsOwnLines`.
