# X108. A backup that was taken with no primary could lose a compacted file

- **Found by** a tester of the first fixes.
- **Showed:** `backup --from` of a read-only grid succeeded. The grid came back and compacted a file, and after a restore that gave `EIO`. A `--from` server that was behind had the same effect, with no warning.
- **Cause:** T10's note is a change, which such a grid cannot take, and `--from` did not wait for it.
- **Fix:** `twinfs backup` succeeds only with a state that has the note. Otherwise it writes nothing, unless the operator accepts the risk by name, with `--unguarded`.
- **Why no more:** a server that is behind may list blobs that were merged and deleted before the command began, so no note can guard its state. Only a recipe in each merged blob could, with a way to adopt it after a restore. That was not built.
- **Tests:** `TestX108...`. The first used to demand that the command succeed; it now demands that a backup which succeeded restores every file.
- **Cost:** scripts that back up a read-only grid, or one whose primary runs 0.1.0, need the flag.
