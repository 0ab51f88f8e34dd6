# X4000. The browser restores over a new file

- **Found by:** independent testing of the core against each promise.
- **Promise:** the page replaces nothing unless you agree (user-guide.md).
- **Showed:** in Chromium, **Restore** under **Deleted files** replaced a file that was saved between the page's two requests, and asked nothing.
  With no race, it does so to a symbolic link that leads nowhere. The safety net keeps what was replaced.
- **Cause:** `restore` in `internal/access/gateway/page/dialogs.js` asks with `HEAD`, which follows links, and then posts with no condition.
  `restore` in `internal/access/gateway/versions.go` takes none. `restoreSnapshot`, in the page and the gateway, is written the same way. An upload does send a condition.
- **Fix:** for a name that looked free, the page sends `replace=no`, and asks after a 412. The primary checks that in the commit that gives each name.
- **Test:** `TestX4000...`.
