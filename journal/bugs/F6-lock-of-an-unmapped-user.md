# F6. A lock was never freed once its holder was unmapped

- **Found by** the review of 0f0cbb5.
- **Showed:** After `centre unmap`, the user's job ended and its file stayed locked for as long as that mount ran.
- **Cause:** The unlock went as that user, was refused, and was given up.
- **Fix:** A refused unlock is sent again with no caller. Releasing all of an owner's locks is tried until it works or the lock epoch ends.
- **Test:** `TestF6ALockIsFreedThoughItsHolderHasLeftTheCentre`.
- **Cost:** None.
- **Not done:** sending every unlock with no caller. It could then pass that user's earlier changes.
