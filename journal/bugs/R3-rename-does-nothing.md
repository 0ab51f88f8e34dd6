# R3 = R4: a rename succeeded, and did nothing

- **Found by** the review of 0f0cbb5.
- **Showed:** `rename` returned 0 at a cut-off site, or just after a heal, and moved nothing. `TestNothingThatFailedUndoesWhatCameAfter` met it now and then.
- **Cause:** the kernel ends a rename by itself, with success, if both names lead to one inode. Flagged look-ups could lead them there, and the mount was never asked.
- **Fix:** as for [R2](R2-rename-moves-the-wrong-file.md), the look-ups of a rename, an exchange or a link take no flagged answer. The cost is the same.
- **Tests:** `TestR3...` and `TestR4...`.
- **Left:** callers whose system call the mount cannot see. That is [X190](X190-unseen-rename-does-nothing.md).
