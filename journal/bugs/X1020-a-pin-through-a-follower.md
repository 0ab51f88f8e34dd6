# X1020. A pinned hold that a follower had passed on was forgotten at a failover

- **Found by** a tester of [X861](X861-reports-through-a-follower.md)'s fix, by reading.
- **Showed:** in the session manager. It would be as [X558](X558-remove-under-a-silent-reader.md).
- **Cause:** only a session's own reports were recorded.
- **Fix:** a list that is passed on makes its session pinning, until it reports by itself.
- **Cost:** none beyond [X977](X977-a-readers-later-open.md)'s.
- **Test:** `TestX1020...` in `meta/sessions`.
