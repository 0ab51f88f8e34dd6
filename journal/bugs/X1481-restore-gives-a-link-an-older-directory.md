# X1481. `trash restore` gave a hard-linked name an older directory

- **Found by** the auditor of the promises.
- **Showed:** as [X1411](X1411-restore-gives-a-link-an-older-file.md), but what had the name before the link was a directory. It came back, and the command succeeded.
- **Cause:** the listing marked only files as superseded.
- **Fix:** it marks directories too. `Restore` leaves one with all that was in it, says so and fails. `--inode` still restores it.
- **Cost:** a short scan for each directory listed.
- **Test:** `TestX1481...` in `test`.
