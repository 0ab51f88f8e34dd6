# X2340. A long stream died with its session

- **Showed:** by comparing the documents with 0.2.0's. `close` failed for over 128 MiB of unsaved writes, if the session had ended or both copies of some were lost. In 0.2.0 that took 1 GiB. No release had it.
- **Cause:** a mount gave up the memory of all but its last eight [stripes](../260-striping-a-stream.md), and kept no other copy.
- **Fix:** [stripes are deleted](../295-stripes-are-deleted.md). The spool keeps each blob whole.
- **Test:** `TestX2340...` in `client/files`.
