# X1161. A flagged read undid the rename of a file that had only been truncated in an absence

- **Found by** a tester of [X1097](X1097-a-file-was-missed-again.md)'s fix.
- **Showed:** as X1097.
- **Cause:** that fix acted when a copy arrived, and such a file needs none.
- **Fix:** it acts when a copy is lost.
- **Cost:** as X1097.
- **Test:** `TestX1161...` in `meta/namespace`.
