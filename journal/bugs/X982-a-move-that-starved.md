# X982. A directory's move starved while others kept setting the time of one above it

- **Found by** a tester of [X975](X975-a-late-move-of-a-directory.md)'s fix, which caused it.
- **Showed:** with six far mounts doing that, a rename took up to 13 s.
- **Cause:** with its echo in hand it was held off in turn, and let go of the saves that it had held off. It then needed another.
- **Fix:** it keeps its holds, for the rest of their second.
- **Cost:** none.
- **Test:** `TestX982...` in `meta/primary`.
