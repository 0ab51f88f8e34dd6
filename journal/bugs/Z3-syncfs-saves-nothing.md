# Z3: syncfs saves nothing

- **Found by:** independent testing of the documented limits.
- **Showed:** it returned 0, and an overwrite was lost with its mount ten seconds later.
- **Cause:** the kernel sends `FUSE_SYNCFS` only to a `fuseblk` mount.
- **Fix:** none yet.
- **Test:** `TestZ3...`
