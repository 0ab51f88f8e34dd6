# X4504. A folder that is said to stay is moved aside

- **Found by:** use of the file browser.
- **Showed:** a folder had taken the name of a file in a snapshot. The dialog for restoring the file said that the folder's files would stay. It was renamed to `NAME.before-restore-…`.
- **Cause:** the words went only by what had the name now, and not by what was to come back.
- **Fix:** they go by both. Those for a folder's restore tell of the folders in it that may be moved.
- **Test:** `TestX4504...` in `test/access`.
