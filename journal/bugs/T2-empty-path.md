# T2. An empty path, or `.` off a mount, meant the whole grid

- **Found by** the review of 0f0cbb5.
- **Showed:** `twinfs trash empty "$UNSET"` emptied every trash. So did `sync --delete X "twinfs:$UNSET"` the grid.
- **Cause:** as T1. On a mount, an empty path was the working directory.
- **Fix:** `checkPath` refuses an empty path, a bare `twinfs:`, and off a mount a relative path that starts with `.`, has `..`, or names a local file.
- **Test:** `TestT2AnEmptyPathOrADotIsNotTheWholeGrid`, `TestT1AnAmbiguousPathIsRefused`.
- **Cost:** the root is written `twinfs:/`.
