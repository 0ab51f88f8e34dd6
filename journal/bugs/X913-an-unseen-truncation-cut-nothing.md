# X913. An unseen truncation succeeded, and left another mount's unsaved bytes

- **Found by** a tester of the clients. It came with [X552](X552-an-unseen-bad-buffer-truncates.md)'s fix.
- **Showed:** with the mount in a process namespace of its own, `ftruncate(fd, 0)` of an empty file returned 0. What another mount had written earlier was then in the file.
- **Cause:** the size was checked before that mount had been made to save.
- **Fix:** it is checked afterwards too.
- **Cost:** such a truncation gives `EIO`, as it does if the other had saved first.
- **Test:** `TestX913...` in `test`.
