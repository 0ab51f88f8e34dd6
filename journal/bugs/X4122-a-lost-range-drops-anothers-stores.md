# X4122. A lost range drops another job's stores

- **Found by:** independent testing of the fix of X3706, which caused it.
- **Showed:** one process lost a lock on a range, and the mapped stores of its user's unrelated program were dropped, with `EIO`.
- **Cause:** the kernel names nobody when it writes a page back, so every lock of the user's counted.
- **Fix:** a range's lock counts only for files whose opening thread works under it, or can no longer be seen.
- **Test:** `TestX4122...`
