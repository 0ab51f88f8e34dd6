# X3473. A newer backup is dropped for an older one

- **Found by:** independent testing of the operator's tools.
- **Class:** loss, after an operator's slip. It is a regression.
- **Promise:** recovery.md: after a restore "the tree is then as it was at the backup", unless another server "has metadata that is as new".
- **Showed:** Monday's backup was restored by mistake, and no file was saved. The operator moved that server's database aside, as `twinfs restore` told him to, and restored Friday's. The grid came up two-site with Monday's tree, and only a log said so. `fsck` was clean, and `node release`, the procedure's last step, deleted the week's contents. Release 0.3.0 uses Friday's.
- **Cause:** `Pending.Judge` compares positions, and a restore begins an epoch from the time of day. So every restored history is newer than every backup taken before that restore.
- **Fix:** the backup is still dropped, since the grid may have confirmed saves after the first restore. But the server leaves a note, the status tells of it, and `node release` refuses until it is deleted.
  Using the newer backup if nothing had been saved was rejected: the voters tell only positions, which upkeep moves too.
- **Test:** `TestX3473NothingIsReleasedWhileARestoredBackupIsUnused`.
- **Cost:** the note is on one server, and is not seen while that is down.
- **Followed by:** [X3616](X3616-a-release-passes-while-an-unused-backups-server-is-down.md).
