# T16. A token that may only create replaced a file

- **Found by** the review of 0f0cbb5.
- **Showed:** it renamed the file aside, and its own into place.
- **Cause:** a rename asked nothing of the old name.
- **Fix:** without `storage.modify`, only what the same session made can be renamed, as only that can be written.
- **Test:** `TestT16ATokenThatMayOnlyCreateCannotReplaceAFile`.
- **Cost:** such a token must rename an upload through the same running client or gateway that made it.
