# X4226. A sync through the kernel deletes by a replaced tree

- **Found by:** independent testing of X4160's fix.
- **Promise:** `sync --delete` removes only what its source lacks.
- **Showed:** `twinfs sync --delete MOUNT/tree twinfs:/backup` was suspended while a WebDAV `MOVE` replaced that tree by one with the same names. It deleted over 2,800 of the backup's 3,000 files, and then failed for one or two others.
  So did a sync from one mount to another, and one from a local link to the mount. One from the mount to a local directory deleted nothing.
- **Cause:** those read their source through the kernel, and `entered.check` in `internal/access/treecopy/walk.go` passes over a source that is not on the grid.
- **Fix:** every source gets [X4281](X4281-a-copy-leaves-out-what-a-replaced-tree-had.md)'s checks, local ones too. The top's path is the one that the kernel gave when it was opened.
  If that did not lead there even then, as for a user who may not search above the working directory, only the names from the top down are checked.
- **Cost:** a local directory that is renamed or removed while it is being read also fails the copy.
- **Test:** `TestX4224X4226...` in `test/access`.
