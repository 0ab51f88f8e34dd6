# X4281. A copy leaves out what a replaced tree had

- **Found by:** the independent testing that found [X4160](X4160-a-sync-deletes-what-a-replaced-tree-still-has.md), and a review of its fix.
- **Showed:** a WebDAV `MOVE` replaced a tree that `twinfs cp -r` was reading. The copy lacked files that both trees had, and exited 0. If the tree was above its source, `sync --delete` also deleted their copies.
- **Cause:** the old tree is emptied, and its listings end early with no error. Names were checked only before a deletion, and only from the source's top down.
- **Fix:** each source directory on the grid is looked up again once all below it has been copied, and the top by its whole path. If that leads elsewhere, the copy fails. A deletion checks the top's path too.
  The path is the one without links, so pointing `latest` at another run fails no copy.
- **Cost:** one more look-up for each directory, not timed. A copy also fails if a directory is merely renamed or removed while it is being read.
- **Later:** [X4226](X4226-a-sync-through-the-kernel-deletes-by-a-replaced-tree.md), for a source that is read through the kernel.
- **Tests:** `TestX4281...` in `test/access`.
