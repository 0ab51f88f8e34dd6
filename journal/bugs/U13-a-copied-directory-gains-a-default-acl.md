# U13. A directory that a restore made again gained its parent's default ACL

- **Found by:** independent testing as a researcher.
- **Showed:** another user could read what was next made in it.
- **Cause:** the client removed only the inherited access ACL.
- **Fix:** the primary gives a new inode exactly the snapshot's attributes.
- **Test:** `TestU13...`.
