# X974. A site that was short of room erased a silent reader's pins

- **Found by** a tester of [X558](X558-remove-under-a-silent-reader.md)'s fix.
- **Showed:** as X558, if a site was full for a while after the failover.
- **Cause:** a session that is no longer awaited passed for one that had reported, and had nothing pinned.
- **Fix:** only its own report replaces the record.
- **Cost:** none.
- **Test:** `TestX974...` in `meta/sessions`.
