# Q26. Starting one restored server took a running grid back to the backup

- **Found by:** independent testing of recovery.
- **Showed:** a backup was restored at a site that had lost its disks and its network. Once that was mended, the live site set its databases aside, and files had their old contents.
- **Cause:** the command took silent voters for stopped ones, and wrote a membership that overrules every other.
- **Fix:** [the restore waits until the other servers have shown that they have nothing newer](../335-a-restore-waits-for-the-others.md).
- **Test:** `TestQ26...`, in `test` and `internal/admin/backup`.
- **Cost:** a restore with one site silent needs `--lose SITE`.
