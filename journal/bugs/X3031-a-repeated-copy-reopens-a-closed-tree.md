# X3031. After a `twinfs cp -r` that left out one pipe, every later one reopens what the user has closed in the copy

- **Found by:** independent testing of the commands.
- **Class:** security.
- **Promise:** `twinfs cp --help`: "a file that is replaced keeps its owner and permissions".
- **Showed:** a copy ran to its end, but for a FIFO. The user closed it with `chmod -R go=`, changed a source file in her private home, and copied again. An outsider then read the new contents. With no FIFO the modes stay closed.
- **Cause:** `finish` in `treecopy/walk.go` leaves the mark if any file failed. Under a mark, `reopen` gives each directory its source's mode, and `howToReplace` keeps nothing of the old file (read).
- **Fix:** open. When resuming a plain copy, overwrite files as any other does, and leave the mode of a directory that an earlier run has finished.
- **Test:** `test/finds/X3031-a-repeated-copy-reopens-a-closed-tree.py`.
