# X1100. `mv` out of a mount at a cut-off site deleted files that it never copied

- **Found by** a tester of the clients.
- **Showed:** a file is confirmed during a cut. At the other site `mv /mnt/run /local` starts, and the link heals while it copies. It exited 0, and the file was nowhere.
  Likewise an older version was copied and the newer one deleted.
- **Cause:** [X114](X114-move-out-of-a-cut-off-site.md)'s. `mv` cannot see the flag, and removes by a fresh listing.
- **Fix:** the mount remembers each process's flagged listings, opens and descriptions (`mount/unread.go`). Its `unlink` or `rmdir` gives `EIO` for a file that has changed since, has taken
  such a name, or is in or under a listed directory and was not shown, unless the process has since made or opened it with no flag. A process that has asked for `user.twinfs.stale` decides for itself.
  Callers that the mount cannot see count as one for each user, who is refused once for each file.
- **Kin:** `rsync --remove-source-files` removes in the process that read, and checks size and time first. `twinfs mv` works only within the grid, `twinfs cp --delete` refuses stale answers, and the Go client shows the flag.
- **Cost:** a removal that is meant is refused too, until the process ends or for a day after its last flagged answer. While any process is remembered, each open and removal on that mount
  reads `/proc` twice, as does each flagged answer and each question about the flag. That process's removals take one more look-up. After 524,288 flagged files, it may remove only what it has opened since.
- **Left:** [X1102](X1102-a-copy-and-a-removal-by-two-processes.md).
- **Tests:** `TestX1100...` in `test`.
