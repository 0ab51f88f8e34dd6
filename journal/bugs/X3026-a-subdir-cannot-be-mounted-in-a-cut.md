# X3026. At a site that is cut off, a mount with `--subdir` cannot be started again

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** closed files can be read from any site that is up, and after a restart. The same command mounts it again.
- **Showed:** after the link was cut and the mount killed, the same command failed with "the grid is read-only from here ... check --subdir", even with `--ro`. A mount of the whole grid started, and served the file.
- **Cause:** `findRoot` in `internal/access/mount/root.go` takes no flagged answer, as it would be kept for the mount's life. The manual does not say so.
- **Fix:** the mount takes a flagged answer as a last resort. Its root then has a stale path, like any other node, which is checked after the heal. If the directory has been replaced, calls give `ESTALE` until it is mounted again.
- **Test:** `TestX3026...`
