# T10. After a restore, an untouched file that had been compacted gave `EIO`

- **Found by** the review of 0f0cbb5.
- **Showed:** a file that was fragmented at the backup, and merged afterwards, was lost with the metadata.
- **Cause:** a merge has its sources deleted, and the backup knew only those.
- **Fix:** `twinfs backup` first has the primary note the place in compaction's queue, and copies a state that has that note. Files that were waiting then are not merged until their next save. Keeping the sources until the next backup was not taken: it doubles their space, and protects only the last backup.
- **Test:** `TestT10AFileThatNobodyTouchedSinceTheBackupIsRestored`.
- **Cost:** such files stay fragmented, and keep their unused bytes. One request and one key (`P`) are new. With no primary (`--from`), or one of release 0.1.0, the command fails (X108). A file that is saved while the command starts counts as changed since.
