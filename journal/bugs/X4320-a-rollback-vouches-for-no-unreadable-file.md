# X4320. A rollback vouches for no file that its user may not read

- **Found by:** independent testing of the fix to [X4312](X4312-a-rollback-vouches-for-no-moved-directory.md). It also shows on 69e94d9c.
- **Promise:** a restore vouches for the files that it puts back.
- **Showed:** a member wrote a file of mode 0600 in an outage, and its directory was renamed. During the catch-up the directory's owner rolled that back, and the command exited 0 on a two-site grid.
  After the loss of the site that had the file, it gave `EIO`. With mode 0644 it survived.
- **Cause,** as read: `save` in `internal/meta/namespace/file.go` confirms nothing for a caller who may neither read nor write the file, and answers with success.
- **Fix:** a rollback's confirmation says that it is a restore's (`Save.restores`), and then needs no right to the contents. The script now says "right".
- **Test:** `TestX4320...` in `meta/namespace`.
