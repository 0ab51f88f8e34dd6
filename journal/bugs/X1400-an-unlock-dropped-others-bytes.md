# X1400. An unlock at the start of a cut dropped other programs' unsaved bytes

- **Found by** a tester of [X1280](X1280-an-unlock-left-other-files-unsaved.md)'s fix, with which it came.
- **Showed:** a scheduler unlocked in the first 6.5 s of a cut. Its job's open output lost its accepted bytes, and stayed failed after the heal.
  On a mount that cannot see its callers, so did that of any program of the same user.
- **Cause:** the unlock began saves until the mount knew of the cut, and one that fails drops its edits.
- **Fix:** it first commits a change that does nothing. If that fails for now, the unlock fails too, begins no save, and is tried again each second. The lock is kept until the saves have been made, or it expires.
  A keep-alive would not do: it needs no commit, so a primary on the mount's side of the cut still answers it.
- **Test:** `TestX1400...` in `test/posix`. The tester's 120 unlocks through three cuts dropped nothing, where 54 had.
- **Cost:** one more commit, for an unlock that has other files to save.
- **Left:** [X1401](X1401-a-cut-during-an-unlocks-saves.md), whose fix replaced this one.
