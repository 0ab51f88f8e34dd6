# X1284. Unlocking a range of one file does not save the writes to another

- **Found by** [X1280](X1280-an-unlock-left-other-files-unsaved.md)'s fixer, as what that leaves.
- **Shows:** as X1280, if the lock is on only part of its file. By reading, also if it is a shared one, or the other file was opened by another user or last written before the lock was taken.
  A tester showed it for stores through a mapping of the other file too, under any lock, unless `msync` is called.
- **Cause:** the mount follows only the writes that are made under an exclusive lock on a whole file. Stores are still in the kernel's pages, which an unlock writes back for its own file alone.
- **No fault:** the promises allow this order. Written bytes may stay unseen until their own file's `close`, `fsync`, unlock or `rename`, and none of those has happened. Nothing is lost: the bytes are leased, so the next holder's
  write to them has them saved first, and a later `fsync` shows them. Nothing in a lock request says which other files it guards, so the only rule that covers every program is to save all of a user's files at every unlock.
  SQLite unlocks several times in a transaction, and each would then wait for that user's checkpoints, and fail on their quotas.
- **Tests:** `TestX1284...` in `test/posix` pin it.

**Attacked,** by reading only: no flaw was found in the proof.
