# X3046. A restore replaces a good file by a lost one

- **Found by** independent testing of the operator's tools.
- **Class:** wrong answer.
- **Promise:** a confirmed change is at both sites. versions.md: if something is gone for good, `rollback` says so and fails.
- **Showed:** a file lost both copies, and was written again with `twinfs cp`. `snapshot restore` of its tree then exited 0, and the file gave `EIO`. So it did after `versions rollback`. The good file went to the trash or the safety net, where it expires. A file that was overwritten in place is rightly left alone.
- **Cause:** only the revert of contents asks for copies (`catalog.Revert`). Giving a deleted inode its name back asks nothing, and first takes the present file away. Y28 and Y29 are akin, but here waiting for a copy cannot help.
- **Fix:** the primary refuses a snapshot's restore of such a file, and a version's over a present one. The history says which former files lack a copy, so a rollback leaves that name before it displaces anything.
- **Test:** `TestX3046...`.
