# X3028. `twinfs sync --delete` deletes its own source, if its destination is a link on a mount that leads to the source's parent

- **Found by:** independent testing of the commands.
- **Class:** loss.
- **Promise:** commands refuse a source that overlaps its destination.
- **Showed:** `/grid/latest` was a link to the local `/scratch`. `twinfs sync --delete /scratch/run1 /grid/latest` removed `run1` while it was copying it, and then failed. 3 of 100 files were left.
- **Cause:** `agentOfCopy` takes the link for a path on the mount, so the copy is allowed although both sides are local. `checkApart` in `treecopy/overlap.go` compares only the grid's paths, and neither side has one.
- **Fix:** a local tree is named by its device and its path in that, so links and binds hide no overlap.
- **Test:** `TestX3028...` in `test/posix`.
