# X4021. A salvage gives a directory another's mode

- **Found by:** independent testing of the operator's tools.
- **Promise:** `salvage` gives directories their old owners and modes (CHANGELOG.md).
- **Showed:** in the history that was given up, `ln -f public/form exam/form` replaced a file in a directory of mode 0700. The salvaged `exam` had mode 0755, and once it was handed out another user read the rest of it.
- **Cause:** `compareRemoved` in `internal/admin/salvage/compare.go` sends the file under the replaced name's path, but `addDirs` climbs from `was.Parent`, the directory of its first name. So each directory on the path gets the owner and mode of one on the other path, and `sentDirs` keeps the right ones from being sent.
- **Fix:** such a file is sent with the directory of the name that it took, and by that directory's path in its own history. Versions and snapshots' files likewise have the parent that their path has.
- **Test:** `TestX4020X4021...`.
