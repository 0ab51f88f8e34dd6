# X4160. A sync deletes what a replaced tree still has

- **Found by:** independent testing of X4044's fix.
- **Promise:** `COPY` and `MOVE` replace a tree in one step (gateway.md), and `sync --delete` removes only what its source lacks.
- **Showed:** with no fault, a `MOVE` replaced a folder by one with the same names. A `twinfs sync --delete` from it deleted files of its local destination that both trees had, and exited 0.
  That happened in 2 of 130 runs that raced with moves. Suspended during the move, it deleted up to 3,976 of 5,000 files. `cp -r` left out 2,952, and also exited 0.
- **Cause:** `Job.merge` in `internal/access/treecopy/walk.go` goes on in the old directory, which is emptied, and takes the early end of its listing for the true one. Nothing checks that the path still leads there.
- **Fix:** before it deletes, a sync checks that each source directory from its top down still has its name, and fails if not.
- **Later:** [X4281](X4281-a-copy-leaves-out-what-a-replaced-tree-had.md), for a directory above the top, and a copy that deletes nothing.
- **Test:** `TestX4160...` in `test/access`.
