# X523: a reader's `fsync` gave `EIO` after a `chmod g+w`

- **Found by** a tester of the clients.
- **Cause:** the handle keeps its opener's identity, without groups if those did not matter then. The primary asked whether the caller could write, which they now decided, and so refused.
- **Fix:** a save that only confirms does not fail over the right to write.
- **Test:** `TestX523AReadersFsyncDoesNotDependOnWhoMayWrite`.
- **Cost:** none.
