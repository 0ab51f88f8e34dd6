# W27. The filter missed names with decomposed accents

- **Found by** independent testing of the file browser.
- **Showed.** `café` did not match that name as a Mac writes it.
- **Cause.** Code points were compared.
- **Fix.** Both sides are normalized first.
- **Test.** `TestW27...` in `test/access`.
- **Cost.** None.
