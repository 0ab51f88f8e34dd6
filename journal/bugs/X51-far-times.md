# X51. `twinfs cp` turned a time in 2400 into one in 1815

- **Found by** a developer, while working on related bugs.
- **Showed:** it succeeded, with the wrong `mtime`.
- **Cause:** nanoseconds since 1970 overflow in 2262.
- **Fix:** `cp` and `sync` refuse such a file. The Go client sets the nearest time that can be kept, as Linux does.
- **Test:** `TestX51ATimeThatCannotBeKeptIsNotTurnedIntoAnother`.
- **Cost:** none.
