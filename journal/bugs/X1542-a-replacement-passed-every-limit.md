# X1542. Replacing a file that had left its project passed every limit

- **Found by** reading, while extending the rule that sends such a file back to its project's trash.
- **Showed:** a rename or a PUT over another user's file that had versions in another project was held to no quota at all.
- **Cause:** the move to that project's trash made the whole change lenient.
- **Fix:** it does not. A removal is lenient by itself.
- **Cost:** such a replacement gets `EDQUOT` if the versions' project is at its limit. Removing the file first works.
- **Test:** `TestX1542...` in `internal/meta/namespace`.
