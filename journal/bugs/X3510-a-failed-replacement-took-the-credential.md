# X3510. A `node replace` that failed overwrote the node's credential

- **Found by:** independent testing of the operator's tools, as a lead.
- **Showed:** `cluster.toml` could not be edited, so the command failed. The node's credential was by then its successor's.
- **Cause:** the credential was saved first.
- **Fix:** it is saved under another name, and renamed once the configuration has been written.
- **Test:** `TestX3510AReplacementThatFailsLeavesTheCredential`.
