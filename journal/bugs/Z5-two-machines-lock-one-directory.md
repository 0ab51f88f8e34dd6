# Z5: two machines lock one directory

- **Found by:** independent testing of the documented limits.
- **Showed:** `flock DIR command` ran on both at once.
- **Cause:** FUSE sends nothing for a directory's lock.
- **Fix:** open. The lock is given with the mount stopped. See [376](../376-four-attempts-at-what-fuse-withholds.md).
- **Test:** `TestZ5...`
