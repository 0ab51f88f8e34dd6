# X1380. Two saves that had been given one number were mixed in an open file

- **Found by** a developer, looking for the kin of X1324. It broke PR27. It was shown in the `files` package, with made-up flagged answers, and not on real processes.
- **Showed:** a private reader (the Go client's, a gateway's) that had opened a save which was later cut went on, once it asked for its layout again, in the save that now had that number.
  A mount's file got one save's size with the other's bytes, if the second answer was flagged too, as in a second cut, or if the lost save was heard of last.
- **Cause:** answers of equal generations were merged, whoever gave them. X1324 covered only a shared vnode with a flagged base and a current server.
- **Fix:** `base.isRival`. If either answer is flagged, they are merged only if size, mtime and ctime agree; with different sizes, never. Otherwise the later replaces the base whole, or a private reader keeps its own.
  Four more comparisons with a flagged base's number are gone: in `catchUp` and `AwaitSave` (might this include my unanswered save?), `takeMapLease` and `MayBeSetID`. Those were found by reading, and have no test.
- **Cost:** in a cut, a `chmod` or `touch` that only one of two answers knows of costs the file's cached pages (see [X1452](X1452-a-second-cut-hid-a-chmod.md)).
- **Test:** `TestX1380...` in `files`.
