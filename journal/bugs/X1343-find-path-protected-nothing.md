# X1343. `find twinfs:/d ! -path 'twinfs:/d/keep/*'` listed the files in `keep`

- **Found by** a tester of the clients.
- **Cause:** `-path` tests the path as it is printed, from the grid's root, and find(1) tests it as it was written.
- **Fix:** a pattern that starts with neither `/` nor a wildcard, or has `//` or `/./`, is refused. Matching both spellings would have let `-path '*fs*'` choose every file.
- **Cost:** such a pattern must be rewritten.
- **Test:** `TestX1343...` in `test`.
