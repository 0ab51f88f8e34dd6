# X1124. A restore of a version that was refused renamed the file in the trash

- **Found by** a tester of X1080's fix.
- **Showed:** `versions restore` of a deleted file was refused for its many pieces. `trash restore /p/f` then found nothing: the entry was `/p/f.aside-INO`.
- **Cause:** the file was taken out under that name to be reverted, and the trash keeps the last name.
- **Fix:** the client first asks whether the version could be put back (`VersionChange.only_check`): its size, its copies, the caller's rights and the number of versions.
- **Test:** `TestX1124...` in `test`.
- **Cost:** a field in protocol 5, and one more request. Failures that the question does not foresee are X1125.
- **Since:** [X1125](X1125-a-restore-that-fails-late-renames-the-trash-entry.md) has made the restore one change, which replaces this fix.
