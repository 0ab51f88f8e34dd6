# X3532. One closed path stops the others

- **Found by:** independent testing of the commands, against coreutils.
- **Class:** other promise.
- **Promise:** `sum` "goes on past a file that it cannot read", and X3027's fix says that of `rm`.
- **Showed:** on a centre's mount, `twinfs sum a his/m z` printed no sum if `his` was closed, and `twinfs rm` removed nothing. Each named only the one path, and failed. `du` does likewise, also for a link that leads off the mount, and `du` and `stat` stop at a missing path. 0.3.0 does the same.
- **Cause:** `gridPaths` in `cmd/twinfs/mountpaths.go` returns at its first error, before any path has been worked on.
- **Fix:** a path that is closed, loops or leads off the mounts is reported, and the command goes on with the rest.
- **Test:** `TestX3532...` in `test/posix`.
