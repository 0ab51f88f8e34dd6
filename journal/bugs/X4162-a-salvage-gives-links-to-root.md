# X4162. A salvage gives symbolic links to root

- **Found by:** independent testing of the operator's tools, and again of X4023's fix.
- **Promise:** a salvage copies files with their owners (recovery.md).
- **Showed:** a user's symbolic links came back as root's, in a local directory and in the grid, with no warning.
- **Cause:** `rescue.complete` in `internal/admin/salvage/rescue.go` makes a link, and gives it no attributes.
- **Fix:** a link gets its owner, group and times as a file does, by calls that follow no link.
- **Test:** `TestX4162...` in `test`.
