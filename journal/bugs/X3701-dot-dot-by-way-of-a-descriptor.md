# X3701. `..` by way of a descriptor leads to the old parent

- **Found by:** a review of [Z9](Z9-dot-dot-overwrites-another-file.md)'s fix.
- **Showed:** after another machine had moved a job's directory, `>/dev/fd/9/../result` overwrote the old parent's file. So did `cp result ..` and `mv result ..`, unless the kernel checked permissions.
- **Cause:** the mount looked for `..` in the call's path. But those two open `..` with `O_PATH`, which sends no request.
- **Fix:** the mount judges by [where the call may have started](../401-where-a-call-may-have-started.md).
- **Test:** `TestX3701...`
