# X3083. A restore after a rename fills the quota

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** other promise.
- **Promise:** `snapshot restore` puts a tree back.
- **Showed:** in a project that was 80% full, the restore copied 2 of 8 files and failed, and then nobody could save a byte. 0.3.0 undoes the rename, and copies nothing.
- **Cause:** since 86e458b0 every file below a renamed directory comes back as a copy.
- **Fix:** in part. If the copies surely pass the project's hard limit, none that takes room is made, and the error says what is needed. The tree still does not come back, and a user's or group's quota can still be filled, as can a project whose trash keeps what the copies replace. Moving the directory back would take away a name that the snapshot lacks.
- **Test:** `test/finds/X3083-a-restore-after-a-rename-fills-the-quota.py`, which still fails, and `TestARestoreWhoseCopiesCannotFit...`.
- **Cost:** two more opens for each copy, in a project that has a limit.
