# X3894. A `--subdir` that refuses stale answers cannot be mounted in a cut

- **Found by:** independent testing of the mounts.
- **Class:** an error where none is due.
- **Promise:** posix.md: the same command mounts a killed mount again. It is what X3026's fix leaves.
- **Showed:** at a cut-off site, `twinfs mount --stale refuse --subdir /home` failed with "the answer might be stale ... check --subdir", so there was no mount after the heal. Without `--subdir` it starts, and serves once the cut heals.
- **Cause:** the last resort of `findRoot` in `mount/root.go` goes through the mount's router, which refuses flagged answers.
- **Fix:** that one look-up goes through a router that takes flagged answers. The path is checked again before it is used, as for X3026.
- **Test:** `TestX3894...`
