# U12. `twinfs sync --delete` took a mount point for an empty directory

- **Found by:** independent testing as a researcher.
- **Showed:** it emptied the backup of a data set that was bound below its source.
- **Cause:** the command walked the grid's tree, and knew only the mounts above a path. A path through a bind of the same mount even named the covered file.
- **Fix:** paths are placed by the whole table of mounts. `cp` and `sync` leave such a tree to the kernel, and the others refuse it. See [365](../365-commands-keep-the-mounts-rules.md).
- **Test:** `TestU12...` in `test/posix`.
- **Cost:** such a copy is as slow as the kernel makes it.
