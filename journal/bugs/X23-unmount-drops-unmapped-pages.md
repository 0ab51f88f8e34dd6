# X23. An unmount dropped what had been stored through a mapping

- **Found by** a developer, while working on related bugs.
- **Showed:** Store, `munmap`, unmount: the mount's process exited 0, and the file had its old contents.
- **Cause:** Pages that the kernel has written back wait for the file's release, and the kernel drops that when the mount ends.
- **Fix:** The mount saves them before it ends, and fails if it cannot.
- **Test:** `TestX23AnUnmountSavesWhatWasUnmapped`.
- **Cost:** None.
