# X3031. After a `twinfs cp -r` that left out one pipe, every later one reopens what the user has closed in the copy

- **Found by:** independent testing of the commands.
- **Class:** security.
- **Promise:** `twinfs cp --help`: "a file that is replaced keeps its owner and permissions".
- **Showed:** a copy ran to its end, but for a FIFO. The user closed it with `chmod -R go=`, changed a source file in her private home, and copied again. An outsider then read the new contents. With no FIFO the modes stay closed.
- **Cause:** `finish` in `treecopy/walk.go` leaves the mark if any file failed. Under a mark, `reopen` gives each directory its source's mode, and `howToReplace` keeps nothing of the old file.
- **Fix:** a plain copy makes each directory with the mode 1700, and a later run finishes only those that still have it. Files are overwritten as by any other copy.
- **Test:** `TestX3031...` in `internal/access/treecopy`.
- **Cost:** the directories of a copy that 0.3.0 left unfinished stay at 700.
