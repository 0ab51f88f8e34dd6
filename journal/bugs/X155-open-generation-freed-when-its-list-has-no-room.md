# X155: a replaced generation is freed when its list has no room (open)

- **Showed:** as X154, but the open file is overwritten and not removed. Its old copies may be deleted under the reader.
- **Cause:** only lists that are kept retain copies.
- **Fix:** none yet. A client could refuse further opens while its list is refused, but those that it has already allowed would still need room.
- **Test:** `TestX155AReplacedGenerationIsKeptThoughItsListHasNoRoom`, which is expected to fail.
- **Cost:** none.
