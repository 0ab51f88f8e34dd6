# X1455. A `chmod` on a mount gave `ESTALE` beside plain removals and renames

- **Found by** CI: `TestRacingCallsGiveOnlyOrdinaryErrors` had 28 in 76,490 calls. It came with X1304's fix. That test is unchanged.
- **Cause:** the server refused a change by path to any file that had no name left, and the kernel tries only twice.
- **Fix:** an overwrite marks the file whose attributes it has copied, and a mount is refused only for that. Any other change counts as made just before the removal, as on a local disk.
- **Cost:** a key for each overwritten file, until it is freed. Release 0.1.0 ignores it, and leaves it behind if it frees the file.
- **Tests:** `TestX1455...` in `meta/namespace` and `test/access`.
