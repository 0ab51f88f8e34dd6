# X975. A killed mount's move of a directory undid a later save inside it

- **Found by** a tester of [X381](X380-a-change-on-its-way.md)'s fix.
- **Showed:** `mv d old` was held on its path, and its mount killed. Another saved `d/f`, and the move was then made.
- **Cause:** the two changes had no inode or name in common.
- **Fix:** each change notes the directories above it. Moving one of those, or setting its time, then needs a newer echo.
- **Cost:** the primary reads those directories for each change, up to 256. Such a move takes one more round trip if others are working below, and they wait for it.
- **Later:** a tester of this fix found that a save went only by a file's first name. It now goes by all.
- **Then:** [X979](X979-a-late-change-above-a-save.md).
- **Tests:** `TestX975...` in `meta/namespace` and `meta/primary`.
