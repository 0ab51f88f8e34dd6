# X601. `rclone rmdirs` deleted a directory that held only links

- **Found by** a tester of the clients.
- **Showed:** over WebDAV, links that led nowhere in the grid, and special files, were deleted with a directory that was listed as empty.
- **Cause:** listings leave those out. WebDAV has no `rmdir`, so programs list a directory and then `DELETE` it, which takes all that is in it.
- **Fix:** a `DELETE` of a directory that has entries, and would be listed with none, gets 409 and names one.
- **Test:** `TestX601...` in `test/access`.
- **Cost:** deleting a directory reads its first page. To delete one of these on purpose, delete its entries by name, or a directory above it.
