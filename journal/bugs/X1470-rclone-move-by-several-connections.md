# X1470. A move onto links to its source still deletes the files if it uses several connections

- **Found by** [X1425](X1425-rclone-move-onto-links-to-its-source.md)'s fixer, as what that leaves.
- **Shows:** as X1425, with `--disable-http2 --disable-http-keep-alives`. By reading, also after a reconnection or ten minutes, with another program, or past the gateway's bounds (64 links to one file, 64 MiB in all).
- **Cause:** only the connection ties a `DELETE` to the listing that misled its sender.
- **Not taken:** remembering by user, which would refuse `rclone deletefile` of the real path after any listing through a link; and leaving links out of
  WebDAV, after which `rclone sync` would delete a mirror's files.
- **Fix:** [the safety net](../140-the-safety-net.md) keeps whatever WebDAV deletes, for seven days.
- **Test:** `TestX1470...` in `test/access`. It used to demand that the files stay, and now restores them.
