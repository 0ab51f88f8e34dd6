# B10. With `sites` swapped everywhere, the status called the stale site in sync

- **Found by:** independent testing of the operator's commands.
- **Showed:** the grid stayed read-only, and the advice was to promote.
- **Cause:** a disk recorded only its grid and its node.
- **Fix:** each data folder has a file `ORDER`, and a node refuses to start under another. An older disk is given the order of its first start.
- **Test:** `TestB10ADiskRefusesAnotherOrder`.
