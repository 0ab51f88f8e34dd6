# A2. Any member changed files behind a directory of mode 700

- **Found by:** independent testing of access control.
- **Showed:** restoring a path inside it reverted one file, and replaced another.
- **Cause:** the way down was judged only by the snapshot's modes.
- **Fix:** all but the project's owner must also be able to search each directory now.
- **Test:** `TestA2...`.
