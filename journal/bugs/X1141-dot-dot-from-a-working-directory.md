# X1141. A killed client's late move of a working directory can break a path that starts with `..` (open)

- **Found by** [X1060](X1060-a-path-that-leaves-by-dot-dot.md)'s fixer, by reading.
- **Shows:** as X1060, if the program is in `d` already, saves `../f`, and `d` is moved to another parent. The file's absolute path is unharmed.
- **Cause:** `d` is not looked up, so the save does not name it.
- **Left to try:** having every change meet every move of a directory, which would bring X1060's cost to all. It has not been built.
- **Test:** `TestX1141...` in `meta/namespace`, expected to fail.
