# B5. `node add` erased the comments in cluster.toml, and replaced a link to it

- **Found by:** independent testing of the operator's commands.
- **Showed:** the link's target lacked the new store.
- **Cause:** the file was written anew from its values.
- **Fix:** `config/edit.go` changes only the lines that differ, and reads the result back. A link is followed, and the mode and owner are kept.
- **Test:** `TestB3AndB5ACommandChangesOnlyItsOwnLines`.
- **Cost:** a file that lists its nodes as inline tables is refused by those commands.
