# X1123. A save that was waiting kept the receipts of an upload that had been moved

- **Found by** a tester of X1121's fix.
- **Showed:** an `fsync` waited on a slow link for its last upload, while the stores of its first were drained and removed at both sites. It gave `EIO`, and the file was empty.
- **Cause:** the client moved the first upload and reported that, so the removals went ahead. The save sent the receipts that it had taken before its wait.
  When those were refused, it replaced the moved upload with a top-up from the removed stores.
- **Fix:** a save takes its uploads afresh after the wait, and does not top up one that has been moved since it was sent.
- **Test:** `TestX1123...` in `files`.
- **Cost:** none. If both of an upload's stores drain at once, one new copy still crosses the link, which only takes time.
