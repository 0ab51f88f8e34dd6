# X4584. A frozen file's `ctime` changes

- **Found by:** comparing `twinfs chmod` with `chmod`.
- **Showed:** setting a frozen file's mode to what it was succeeded, where the mount gives `EROFS`.
- **Cause:** the guard overlooks `ctime`, since names outside change it.
- **Fix:** it refuses every `SetAttr`.
- **Limit:** so setting an extended attribute to its own value still succeeds, through the Go package.
- **Test:** `TestX4584...` in `meta/namespace`.
