# X3044. Full metadata disks empty what is overwritten

- **Found by** independent testing of the operator's tools.
- **Class:** loss.
- **Promise:** the runbook says only that new files get `ENOSPC`. posix.md admits that `>` empties a file at once, but here the failure is certain beforehand, as in Y32.
- **Showed:** both metadata disks of one site were full, and the status said that saves fail. `cp` of 8 bytes over a file of 22,000 emptied it, and gave `ENOSPC`. On a full local disk that overwrite succeeds, and at a quota it does here. Real file systems show it too.
- **Cause:** a save has `TakesSpace` (`net/wire`) only if it has uploads. So the truncation is committed, and every save after it is refused. Read, not patched.
- **Fix:** an open with `O_TRUNC` gives `ENOSPC` while the primary says that it is full, unless the file is empty, as a lock file is.
- **Test:** `TestX3044FullMetadataDisksEmptyNoFile`.
- **Cost:** `: > log` is refused then too. `truncate` and `ftruncate` still work, so a program that uses them can still empty its file.
