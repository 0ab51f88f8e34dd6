# X3572. A copy and a truncation lose a synced log's lines

- **Found by:** independent testing of the mounts.
- **Class:** loss.
- **Promise:** posix.md: an `open` of a running job's log elsewhere "has its latest lines saved". It is what B4's fix leaves.
- **Showed:** a job wrote a log without `O_APPEND`, as after `>`, and called `fsync` now and then. Another machine copied and truncated it a second after the last write. The ten lines since the `fsync` were in neither file, and no call failed. 0.3.0 does the same.
- **Cause:** `OpenedElsewhere` in `files/stat.go` takes a file for a log only if it has appends, or its last save was unasked. A save that the writer asks for clears that until the next background save.
- **Fix:** any file that has had bytes saved while it was open counts as a log. Without `O_APPEND`, one that has never been saved, in its first 5 s, still does not: a reader would else be shown half of every new file.
- **Test:** `TestX3572...`
