# D9: a user who may only write to a FIFO reads others' messages

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** `exec 3>requests; head -n 1 /dev/fd/3`.
- **Cause:** a descriptor can be opened again through `/proc`, with no request to the mount.
- **Fix:** the kernel checks permissions on a shared mount with an administrator's credential. See [353](../353-the-kernel-checks-permissions.md). A centre's mount is X3392.
- **Test:** `TestD9...`
