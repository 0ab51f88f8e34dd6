# V11. A project's owner emptied a closed directory, reopened it, and read its past

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** three restores gave her a secret that no snapshot had.
- **Cause:** an empty directory could be reopened, and a restore's caller became the deleter of files that she could not reach.
- **Fix:** no directory is reopened and no file is moved. What the caller cannot reach is recorded as replaced by its own owner. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestV11...`.
