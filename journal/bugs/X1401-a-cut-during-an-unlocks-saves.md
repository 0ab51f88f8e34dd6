# X1401. A cut that begins during an unlock's saves drops other programs' unsaved bytes (open)

- **Found by** [X1400](X1400-an-unlock-dropped-others-bytes.md)'s fixer, as what that leaves.
- **Shows:** as X1400, if the cut begins after the unlock has begun to save the other files, and before that is committed. The unlock and the writer both get an error. No confirmed byte is lost.
  By reading, any other failure of such a save does the same, as at a quota, which might have had room again by the writer's own `close`.
- **Cause:** a save that fails drops its edits, whoever began it.
- **Left to try:** keeping the edits of a save that its writer did not ask for. That has not been built: the save's outcome may be unknown, and later writes already lie over it.
- **Test:** `TestX1401...` in `test/posix`, marked as a known bug.
