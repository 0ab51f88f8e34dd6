# X4230. An incremental backup misses a directory's time

- **Found by:** independent testing of the operator's tools.
- **Promise:** `snapshot diff` lists every changed path, so that the runbook's incremental backup restores the tree.
- **Showed:** after `touch -d 2020-01-01 run`, the diff was empty, and the restored `run` kept its old time. A directory in which a file had changed got the time of the restore. Contents were right.
- **Cause:** `sameAttrs` in `internal/meta/namespace/snapwalk.go` passes over a directory's times on purpose, and only the Go package's reference said so. `tar` changes the time of any directory that it unpacks into and has no entry for.
- **Fix:** the runbook's backup notes every directory's time with `find`, and its restore sets them last. That costs a walk of the whole tree for each backup, and a `touch` for each directory at a restore.
  The diff is unchanged, and an old script works as before, without these times. Since 0.3.0 the Go package has said that a directory's times do not count,
  and a program that copies each listed path recursively would copy whole trees if parents were listed. The command's help now says so too.
- **Test:** `TestX4230...` in `test/access`, which runs the runbook's lines.
