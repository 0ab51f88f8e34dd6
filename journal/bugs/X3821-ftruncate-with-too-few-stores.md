# X3821. `ftruncate` emptied a file that no save could fill

- **Found by:** reading the fix of [X3592](X3592-a-reboot-fails-a-running-jobs-writes.md).
- **Showed:** with one store at each site and one of them dead, opens gave `EROFS`. But `ftruncate` of a file that was already open succeeded, so its rewrite could only leave it empty.
- **Cause:** since that fix a shortage of stores refused only opens, and a truncation needs no store.
- **Fix:** it waits 15 s for the stores, as an upload does, and then gives `EROFS`.
- **Tests:** `TestX3821...`, in `test` and `metaclient`.
