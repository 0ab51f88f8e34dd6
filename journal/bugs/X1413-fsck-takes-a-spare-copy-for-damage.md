# X1413. `fsck` took a spare copy for damage

- **Found by** a tester of the operator's commands.
- **Showed:** after stores were drained in turn, `fsck --verify` listed copies as damaged on a sound disk, and failed.
- **Cause:** the catalog flags a second copy on one store as damaged, only so that it is not counted twice.
- **Fix:** a flagged copy is spare if its store was examined, found no fault with it, and has a sound one of the same blob.
- **Cost:** damage in such a copy that its store has not noticed takes `--verify` to find, as in any other.
- **Test:** `TestX1413...` in `internal/admin/fsck`.
