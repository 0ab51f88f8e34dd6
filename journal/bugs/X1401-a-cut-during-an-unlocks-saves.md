# X1401. A cut that begins during an unlock's saves drops other programs' unsaved bytes

- **Found by** [X1400](X1400-an-unlock-dropped-others-bytes.md)'s fixer, as what that leaves.
- **Shows:** as X1400, if the cut begins after the unlock has begun to save the other files, and before that is committed. The unlock and the writer both get an error. No confirmed byte is lost.
  By reading, any other failure of such a save does the same, as at a quota, which might have had room again by the writer's own `close`.
- **Cause:** a save that fails drops its edits, whoever began it.
- **Fix:** only a writer's own call drops its bytes. Any other save that fails is kept and tried again, under the same request number if its outcome is unknown ([149](../149-only-a-writer-drops-its-bytes.md)).
- **Tests:** `TestX1401...` in `test/posix`, and `TestUnaskedSaves` in `internal/client/files`.
- **Left:** [X1760](X1760-others-calls-still-drop-some-bytes.md).
