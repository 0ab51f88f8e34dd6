# X3926. A remade directory hides a lost link

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** `trash restore` fails if it leaves a name that was one of several hard links (quotas.md).
- **Showed:** after `rmdir run; mkdir run` and a later `rm run/*`, the restore brought back the plain file, and exited 0 with no word of the link. The fix of X3630 left this.
- **Cause:** `Dir.Restore` in `client/trash.go` notes the links of remaining directories only if `top.Inode == 0`.
- **Fix:** every restore in place names the lost links.
- **Test:** `TestX3926...`.
