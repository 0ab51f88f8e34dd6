# Z3: syncfs saves nothing

- **Found by:** independent testing of the documented limits.
- **Showed:** it returned 0, and an overwrite was lost with its mount ten seconds later.
- **Cause:** the kernel sends `FUSE_SYNCFS` only to a `fuseblk` mount.
- **Fix:** open. A `fuseblk` mount cured it, but changes the type, and hangs. See [376](../376-four-attempts-at-what-fuse-withholds.md), and [402](../402-what-sync-and-a-lazy-unmount-wait-for.md) for the runs.
- **Test:** `TestZ3...`
