# Q6. After the stores were replaced, the next switchover left the grid read-only

- **Found by:** independent testing of the operator's commands.
- **Showed:** the status found nothing wrong, and then asked for stores that had been removed.
- **Cause:** a change of keepers waits for half of the former ones. They had been switched off, and `node remove` asked only about copies.
- **Fix:** [the removal, the switchover and the status count the keepers](../337-can-the-grid-write.md), and one that is removed and off is left out.
- **Test:** `TestQ6...`, in `testing/sim` and `test`.
- **Cost:** a removal needs half of one site's stores running, or `--force`.
