# X3871. A snapshot hides set-id bits

- **Found by:** independent testing of the operator's tools.
- **Promise:** a snapshot's files have the modes that they had then (snapshots.md), and the runbook's backup restores the tree.
- **Showed:** a program of mode 2755 had 0755 in `.twinfs-snapshots`, and so in the tree that was restored from the backup.
- **Cause:** `internal/meta/namespace/snapread.go` clears both bits of every file that it shows, so that an old program has no privilege. The manual does not say so, and the backup has no other record of them.
- **Fix:** they are shown. Every mount is `nosuid`, so they give no privilege there.
- **Test:** `TestX3871...`.
