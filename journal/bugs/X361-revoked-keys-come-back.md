# X361: a restore or a forced promotion undoes revocations that are not on the administrator's list (open)

- **Found by** a developer, while working on related bugs.
- **Seen:** an S3 access key that was revoked after a backup is valid again after the restore. So is a credential that was revoked from another folder. After a promotion, a listed one also works until the command has revoked it again.
- **Cause:** users revoke keys from their own machines, so X231's list does not hear of it.
- **Why it stays:** the only record was on the disks that are lost. A restore sees the same backup and the same list whether or not a key was revoked, so it can only keep every key or revoke every key.
  The second would stop every S3 job of every user after each restore or promotion, and was not taken. Both commands say what is left to do. Having the stores keep revocations would be a third way, and was not built.
- **Test:** `TestX361ARevokedAccessKeyStaysSoAfterARestore`, expected to fail.
