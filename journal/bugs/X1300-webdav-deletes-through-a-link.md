# X1300. `rclone sync` over WebDAV deleted real files through a link to a directory

- **Found by** a tester of the clients.
- **Showed:** with `latest -> run7` in the grid, a sync from an identical tree deleted all of `run7`, and exited 0.
- **Cause:** a listing shows the link as a directory. rclone skips local links, so it deleted each `latest/f`, and the gateway followed the link.
- **Fix:** a `DELETE`, a `MOVE`'s source, and whatever would replace a file or a tree get 403 if the path leads through a link to a directory. The answer names the real path.
- **Test:** `TestX1300...` in `test/access`.
- **Cost:** one more look-up for a deletion or a replacement. Whoever works below such a link must name the real path for those. That sync now ends with errors, until the link is excluded or deleted.
