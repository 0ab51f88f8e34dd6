# X3913. A full path is refused after a move

- **Found by:** independent testing of the fixes of X3610 and X3890.
- **Class:** an error where none is due.
- **Promise:** several mounts give the answers of one local disk.
- **Showed:** another machine moved a job's directory. `cp`, `mv`, `install`, `ln -s` and `rsync` into an old ancestor, by its full path, then gave `ESTALE`. So did `inotify_add_watch`, `bind` and `connect` by a full path through one, and `fchdir`, `fchmod`, `futimens` and `flistxattr` of one that was open. All worked before those fixes.
- **Cause:** in `mount/dotdot.go`, `checkClimbs` takes any call whose paths it does not know for a climb. `mayHaveStrayedBy` does the same for any `O_PATH` descriptor of an old ancestor.
- **Fix:** the table of calls has those paths, and the calls that have none. The mount notes the directories that a thread opens by name with `O_PATH`. [X3704](X3704-a-full-path-to-the-old-parent-is-refused.md) is left.
- **Test:** `TestX3913...`
