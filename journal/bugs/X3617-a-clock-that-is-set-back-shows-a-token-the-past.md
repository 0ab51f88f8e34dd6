# X3617. A clock that is set back shows a token the past

- **Found by:** a review of what [A31](A31-a-token-read-the-past-from-outside-its-scope.md) left.
- **Shows:** If the primary's clock is set back between an edit and a move, a token for the new place reads the version from before the move.
- **Cause:** The stamps that are compared are times of day.
- **Open.** No fix has been tried. One that might do: date a move no earlier than any stamp before it.
- **Test:** `TestX3617...`, which is expected to fail.
