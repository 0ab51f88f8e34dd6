# X4224. A sync from `.` deletes by a replaced tree

- **Found by:** independent testing of X4160's fix.
- **Promise:** `sync --delete` removes only what its source lacks.
- **Showed:** `twinfs sync --delete . DEST` ran in a mount's directory, and was suspended while a WebDAV `MOVE` replaced that by a tree with the same names. It deleted 2,976 of 4,000 files, and exited 0. So did one from `twinfs:/tree/.`. Named `tree` or `tree/`, it failed and deleted nothing.
- **Cause:** for such a path, `locator.find` in `internal/access/treecopy/locate.go` gives the directory itself and the name `.`. So `entered.check` compares the old directory with itself.
- **Fix:** the top's whole path is checked, as for [X4281](X4281-a-copy-leaves-out-what-a-replaced-tree-had.md).
- **Test:** `TestX4224...` in `test/access`.
