# X4120. A quota error elsewhere fails a commit

- **Found by:** independent testing of the fix of X3706, which caused it.
- **Showed:** a program got `EDQUOT` on another file during an SQLite transaction. Its `COMMIT` was made, but gave an I/O error, and the database stayed locked.
- **Cause:** the unlock or weakening of a range reported what was dropped under it, as that of a whole file does. SQLite takes that for a failure to unlock.
- **Fix:** a range's unlock still waits for the other files' saves, but leaves their failures to their own descriptors.
- **Test:** `TestX4120...`
