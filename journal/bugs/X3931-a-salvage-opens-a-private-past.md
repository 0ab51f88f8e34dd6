# X3931. A salvage opens a private past

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** opening something up does not publish what it once held (versions.md).
- **Showed:** a file of mode 0644 was deleted from a directory of mode 0700, which then became 0755. Once the salvaged tree was handed out, another user read it. The fix of X3870 left this.
- **Cause:** `addDirs` in `internal/admin/salvage/compare.go` guards earlier files by a directory's last mode, and by only one of the directories that had a path.
- **Fix:** files and directories below `.twinfs-earlier` have no rights for their group or others. Nothing records whom a directory let in at each time.
- **Test:** `TestX3931...`.
