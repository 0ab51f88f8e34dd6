# X361: a restore or a forced promotion revived access keys that had been revoked

- **Found by** a developer, while working on related bugs.
- **Seen:** an S3 access key that was revoked after a backup was valid again after the restore.
- **Cause:** users revoke keys from their own machines, so X231's list does not hear of it. The only record was on the disks that are lost.
- **Fix:** both revoke every key, in their first record. A key has an era, and they begin a new one.
- **Tests:** `TestX361...` in `test` and `meta/namespace`.
- **Cost:** every S3 job stops until its user has made a new key. A server of release 0.1.0 ignores eras, so it takes the old keys, and those that it makes after such an event must be made again.
- **Then:** [X840](X840-unlisted-revocations-are-undone.md).
