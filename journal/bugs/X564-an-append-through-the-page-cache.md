# X564. Before Linux 6.6, records were torn if O_APPEND was set after the open

- **Found by** a tester of [X441](X441-a-late-appender-is-torn.md)'s fix.
- **Showed:** With `--old-kernel`, 110 of 300 records were torn.
- **Cause:** There such a descriptor must use the page cache, or it could not be mapped, and that cuts a write at a page's end.
- **Fix:** The mount takes the whole record from the caller's memory, as it does for [F8](F8-appends-by-writev.md).
- **Test:** `TestX564AnAppendThroughThePageCacheDoesNotTearRecords`.
- **Cost:** One more copy of such a record. One that is taken from a mapping of the file's own last page can wait 10 s, and is then sent in pieces.
- **Left:** Callers that the mount cannot see or trace, which before Linux 5.11 is all: [X341](X341-an-unseen-writev-is-torn.md).
