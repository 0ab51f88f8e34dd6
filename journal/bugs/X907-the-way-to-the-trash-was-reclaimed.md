# X907. Removing the directory above a project put its trash out of its owner's reach

- **Found by** a tester of the operator's tools.
- **Showed:** half a minute after `rm -r` of a directory that had no trash, with a project in it that had, only root could list or restore anything. It still counted against the owner's quota.
- **Cause:** what is in the trash is found by way of its parents, and that one had been reclaimed. `trash off` before the removal did the same.
- **Fix:** a removed directory stays, as an orphan, for as long as it leads to anything in the trash (`namespace/trail.go`).
- **Cost:** two more keys are written for each file that goes to the trash; release 0.1.0 ignores them, and what it deleted has none. Such a directory counts as a file until it goes.
- **Test:** `TestX907...` in `meta/namespace`.
