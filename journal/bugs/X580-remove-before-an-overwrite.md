# X580: `node remove` took contents from under a reader, if the overwrite came after it

- **Found by** a tester of X529's fix.
- **Showed:** the stores of a file that was being read were drained and removed, with no `--force`. The file was then overwritten, and the read failed part way.
- **Cause:** [X529](X529-remove-under-a-reader.md)'s fix passed over copies that had been moved. But a reader learns where to only from the file's newest layout.
- **Fix:** a hold says if a handle stays at its generation, as those of the Go package, the commands and the gateways do. The removal waits for those. A mount's descriptors go on to the newest generation, and need no wait.
- **Tests:** `TestX580...` in `meta/repair`, `meta/sessions` and `client/files`.
- **Cost:** `node remove` waits until such handles that were opened before the drain are closed. One more field in protocol 5.
- **Not covered:** clients of release 0.1.0, which do not send it. See also [X558](X558-remove-under-a-silent-reader.md).
