# V9. A diff called a new project's files removed

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** after a limit was set on a directory, an incremental backup dropped its files.
- **Cause:** the diff took a nested project's top for an empty directory.
- **Fix:** it lists nothing below that, names it, and fails once it has listed the rest.
- **Test:** `TestV9...`.
- **Cost:** backups of that project must begin again with a full one.
