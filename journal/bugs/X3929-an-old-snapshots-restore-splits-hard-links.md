# X3929. An old snapshot's restore splits hard links

- **Found by:** independent testing of the fixes to restores, snapshots and the operator's tools.
- **Promise:** a file that was overwritten where it lies comes back with no copying, unless it is private (snapshots.md).
- **Showed:** after an upgrade and `touch .`, the two names of a file of mode 0644 came back as two files, with exit 0. They stayed one before the fix of X3620.
- **Cause:** `whereIs` in `internal/meta/namespace/snapplain.go` takes any change of the top's `revision` for an opening. `rsync -a` and `tar -x` make one too.
- **Fix:** a top that has merely been altered puts no file with several names in doubt. That leaves [X3766](X3766-a-linked-file-is-filled-though-the-top-was-open.md).
- **Test:** `TestX3929...`.
