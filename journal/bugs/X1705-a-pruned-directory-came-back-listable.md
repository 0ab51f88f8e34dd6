# X1705. A directory that hid its names went with its last key, and came back listable

- **Found by** reading the rule for pruning. It was in no release.
- **Shows:** a directory of mode 0711 in a parent of the same mode counted as having no rights of its own. The next key made it again with 0755, and everyone could list it.
- **Fix:** the parent's mode counts only if all who may pass may also list.
- **Test:** `TestX1705...` in `test/s3`.
