# X1940. A late report of open files replaced a newer one

- **Found by** reading what a healed path can still deliver, once [a client could go round it](../229-a-way-round-a-cut-path.md). Changes and lease requests were already fenced.
- **Would show:** a reader's old generation is freed, if a sweep falls in the seconds until its next report. It was not seen on a grid. Before there were detours, the late report could be only a moment behind the newer one.
- **Cause:** the primary took each report as the newest.
- **Fix:** it ignores one whose request is older than a report that came on another stream.
- **Test:** `TestX1940...` in `meta/sessions`.
