# X108. A backup that is taken with no primary can lose a compacted file (open)

- **Showed:** after `backup --from` of a read-only grid, which warns, the grid came back and compacted a file. After a restore it gave `EIO`.
- **Cause:** T10's note is a change, which such a grid cannot take. A `--from` server that is behind may lack a merge too, with no warning.
- **Fix:** none. Refusing the backup would lose more. A merged blob would have to carry its recipe, which is a new format for the stores. Taking another backup once there is a primary avoids it.
- **Test:** `TestX108ABackupOfAGridWithNoPrimaryRestoresEveryUntouchedFile` is expected to fail.
- **Cost:** none.
