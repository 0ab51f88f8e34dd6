# T1. `twinfs rm -r results` on a mount removed `/results`

- **Found by** the review of 0f0cbb5.
- **Showed:** inside a mount, `rm`, `mv` and `find` acted on a tree at the top of the grid.
- **Cause:** `gridPath` put a slash before any relative path.
- **Fix:** commands that take the grid's paths refuse a relative one on a mount, and an absolute one that is another file there, and say what to write (`checkGridPaths`).
- **Test:** `TestT1ARelativePathOnAMountNeverRemovesAnotherTree`, `TestT1AnAmbiguousPathIsRefused`.
- **Cost:** on a mount, `twinfs ls results` needs its slash. A path under a mount point needs that mount to answer, or `twinfs:` before it.
