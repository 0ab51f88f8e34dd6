# M6. One unreadable old segment kept a returning site out

**Found by** the review of 0f0cbb5.

**Showed.** The grid stayed single-site for good, with the other site up and failing again and again to fetch the state.

**Cause.** An export fell back on the whole state only if the journal was trimmed or damaged, and not if it gave `EIO`, or the index had no room.

**Fix.** Any failure to index the journal is logged as an error, and the whole state is exported (`metadb.beginExport`).

**Tests.** `TestM6...`, in `test` and `internal/meta/metadb`.

**Cost.** That one catch-up copies every key.
