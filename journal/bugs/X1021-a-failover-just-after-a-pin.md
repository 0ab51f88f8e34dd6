# X1021. A failover within 3 s of a reader's first report forgot that it pinned anything

- **Found by** [X977](X977-a-readers-later-open.md)'s fixer, among what [X558](X558-remove-under-a-silent-reader.md) did not cover.
- **Showed:** in the session manager. It would be as X558.
- **Cause:** the record was written every 3 s, long after the open had returned.
- **Fix:** the report with which a session begins to pin has the record written at once, and is answered after that, or after half a second. It counts as a sign of life as soon as it arrives.
- **Cost:** one more commit before a command's first read from the stores, and a gateway's after it has had nothing open for 2 s. At a round trip of 9 ms the median `twinfs cat` of 1 MiB took
  108 and 109 ms before, and 123 and 100 ms after, on a busy machine. A Go client's later reads took 2 to 3 ms either way.
- **Test:** `TestX1021...` in `meta/sessions`.
