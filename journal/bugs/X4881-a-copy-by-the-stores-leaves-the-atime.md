# X4881. A copy by the stores leaves the atime

- **Found by:** a review of [534](../534-copies-within-the-grid.md). No release has it.
- **Class:** wrong answer.
- **Showed:** after `twinfs cp` of a file of 5 MiB within the grid, `twinfs find -atime +30` still listed the source. A purge of cold files would have taken it.
- **Cause:** a private handle notes a read when it reads, and not when it opens. This one never read.
- **Fix:** a copy that the stores have made counts as a read of its source.
- **Test:** `TestX4881...` in `test/caching`.
