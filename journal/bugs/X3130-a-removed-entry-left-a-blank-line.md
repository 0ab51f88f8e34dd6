# X3130. A node that was added and removed left a blank line in `cluster.toml`

- **Found by:** CI.
- **Showed:** the file was not as it had been before `node add`.
- **Cause:** the fix of [B5](B5-node-add-erased-comments.md) put a blank line before a new table, and removed only the table.
- **Fix:** that line goes too, unless a comment is left in the table's place.
- **Test:** `TestAnOperatorAddsAndRemovesARelay`.
