# X4312. A rollback vouches for nothing in a directory that it moves back

- **Found by:** independent testing of [X4300](X4300-a-rollback-vouches-for-no-file-that-kept-a-name.md)'s fix, which left this out.
- **Promise:** a restore vouches for the files that it puts back (limits.md).
- **Showed:** a result was written in an outage. Its directory was renamed, and a new one took the name. During the catch-up a rollback put the old one back, and exited 0 on a two-site grid.
  After the loss of the site that had the result, it gave `EIO`. If the file alone was renamed, the rollback waited, and it survived.
- **Cause,** as read: `plan.note` in `internal/client/history/plan.go` confirms a file only if its own entry has changed.
- **Fix:** a rollback confirms each file whose path has been lost since, at any level within the tree. That is one request for each. The script now says "right".
- **Test:** `TestX4312...` in `client/history`, which failed without the fix.
