# X1284. Unlocking a range of one file does not save the writes to another (open)

- **Found by** [X1280](X1280-an-unlock-left-other-files-unsaved.md)'s fixer, as what that leaves.
- **Shows:** as X1280, if the lock is on only part of its file. By reading, also if it is a shared one, or the other file was opened by another user or last written before the lock was taken.
  A tester showed it for stores through a mapping of the other file too, under any lock, unless `msync` is called.
- **Cause:** the mount follows only the writes that are made under an exclusive lock on a whole file. Stores are still in the kernel's pages, which an unlock writes back for its own file alone.
- **Left to try:** following every lock, or saving all of a user's files at each unlock. Neither has been built. SQLite unlocks ranges several times in a transaction,
  so each would then save its program's other files, and the start of a cut would drop their bytes as in [X1098](X1098-a-read-dropped-appends.md).
  Writing back the other files' pages has not been built either. It would widen [X1401](X1401-a-cut-during-an-unlocks-saves.md).
- **Tests:** `TestX1284...` in `test/posix`, marked as known bugs.
