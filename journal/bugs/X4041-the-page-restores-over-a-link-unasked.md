# X4041. The page restores over a link without asking

- **Found by:** independent testing of the gateways.
- **Promise:** the page replaces nothing unless you agree (user-guide.md).
- **Showed:** a deleted file's name had been given to a symbolic link that leads nowhere in the grid, as any full path from a mount does. One click on **Restore** replaced the link, with no question. The requests that restore from a snapshot do the same.
- **Cause:** `restore` in `internal/access/gateway/page/dialogs.js` and `restoreSnapshot` in `snapshots.js` take a `HEAD`'s 404 for a free name, and their `POST` has no condition. By reading, a file that is saved after that `HEAD` is replaced too. An upload sends `If-None-Match` or `If-Match`.
- **Fix:** that of [X4000](X4000-the-browser-restores-over-a-new-file.md).
- **Test:** `TestX4041...`.
