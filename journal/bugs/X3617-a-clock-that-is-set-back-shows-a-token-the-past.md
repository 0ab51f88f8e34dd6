# X3617. A clock that is set back shows a token the past

- **Found by:** a review of what [A31](A31-a-token-read-the-past-from-outside-its-scope.md) left.
- **Shows:** If the primary's clock is set back between an edit and a move, a token for the new place reads the version from before the move.
- **Cause:** The stamps that are compared are times of day.
- **Fix:** an arrival is dated later than every version, former entry and snapshot that it could bring. See [409](../409-an-arrival-is-later-than-what-it-brings.md).
- **Test:** `TestX3617...`.
- **Cost:** each version or former entry writes one more small key. After a clock is set back, tokens see no past of a directory that is then moved, until the clock has caught up.
