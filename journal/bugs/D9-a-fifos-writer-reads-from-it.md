# D9: a user who may only write to a FIFO reads others' messages

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** `exec 3>requests; head -n 1 /dev/fd/3`.
- **Cause:** a descriptor can be opened again through `/proc`, with no request to the mount.
- **Fix:** none yet. See [353](../353-the-kernel-checks-permissions.md).
- **Test:** `TestD9...`
