# X918. The trash of a very deep directory could not be listed

- **Found by** a tester of [X908](X908-the-trash-below-a-directory-made-again.md)'s fix, which caused it.
- **Showed:** at a depth of over 1,024, `trash list` and `trash restore` never ended.
- **Cause:** finding the directory's own path used up each page's allowance.
- **Fix:** that is not counted. The same reading found that X907's keys and X558's had been given one letter; `TestNoTwoTablesShareALetter` now checks.
- **Cost:** none.
- **Test:** `TestX918...` in `meta/namespace`.
