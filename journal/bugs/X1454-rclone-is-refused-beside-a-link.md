# X1454. rclone cannot delete or replace a file if the same run has listed a link to it (open)

- **Found by** a tester of X1425's fix, which brought it.
- **Shows:** with `best -> f5` in `run`, `rclone move new run`, `rclone move run new` and `rclone delete run --include 'f*'` get 403 for `f5`, and exit 1. Nothing is lost.
- **Cause:** the gateway cannot tell those `DELETE`s from that of a move which took the link for a copy.
- **Tried:** counting a listed link only if it has the file's own name. That mended the first and the last. It was dropped, as comparisons across names (`dedupe --by-hash`) could then delete the real file.
- **Not built:** moving the file into the place of the link. A mistaken move would then end well, but a deletion that was meant would leave the contents behind.
- **Why that fix stays:** without it such moves delete the files, and report success.
- **Test:** `TestX1454...` in `test/access`, marked as a known bug.
