# X4210. A rollback that is run again vouches for nothing

- **Found by:** independent testing of the core.
- **Class:** loss.
- **Promise:** limits.md: a restore vouches for the files that it puts back. versions.md: if a rollback is interrupted, run it again.
- **Showed:** a file was made in an outage and deleted, and the site returned. `versions rollback` gave the name back, and waited for the copy. After Ctrl-C it said "run the same command again to carry on".
  The second run said "nothing differs" and exited 0 on a two-site grid. Then the first site was lost, and the file gave `EIO`. A first run that is left to end waits, and the file survives.
  `versions restore NAME@TIME` does the same. The second run of `trash restore`, or of `versions restore` for a directory, fails with "no such file", though the first told its user to run it.
- **Cause:** a name is committed first, and only its answer waits for the copy ([331](../331-one-gate-for-confirmations.md)). The second run finds the file in place (`plan.note` in `internal/client/history/plan.go`), and sends no change that could wait.
  `snapshot restore` has `vouchIfChanged` for this, and its second run waits.
- **Fix:** a rollback confirms, as an `fsync` would, each file that has come out of the trash since its time. That is one more request for each such file. The script now says "right".
  The second run of `trash restore` still fails, which vouches for nothing.
- **Test:** `TestX4210...` in `client/history`, which failed without the fix.
- **A slip:** the first fix asked that of directories too, which `TestEarlierVersions` caught.
