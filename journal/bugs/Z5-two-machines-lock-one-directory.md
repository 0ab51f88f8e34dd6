# Z5: two machines lock one directory

- **Found by:** independent testing of the documented limits.
- **Showed:** `flock DIR command` ran on both at once.
- **Cause:** FUSE sends nothing for a directory's lock.
- **Fix:** none yet.
- **Test:** `TestZ5...`
