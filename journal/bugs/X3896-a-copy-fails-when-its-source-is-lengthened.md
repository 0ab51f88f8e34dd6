# X3896. A copy fails when its source is lengthened

- **Found by:** independent testing of the commands, against 0.3.0.
- **Class:** an error where none is due.
- **Promise:** limits.md: the commands "read one generation from start to end".
- **Showed:** `twinfs cp` began on a mount's file that had an unsaved write. The job lengthened it by `fallocate` or `ftruncate`. The copy failed with "it changed while it was read". With 0.3.0 it succeeds.
- **Cause:** X3531's fix. `tryEdit` in `files/write.go` counts every edit without data as a rewrite, and `Handle.Rewrites` also counts every new generation from elsewhere.
- **Fix:** in part. Only an edit that shortens or zeroes counts (`TestX3896...`). But after a save with no bytes, the client cannot tell whether the next generation is its own, so that still counts.
- **Test:** `test/finds/X3896-a-copy-fails-when-its-source-is-lengthened.py`
