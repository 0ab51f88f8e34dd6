# D10: a user connects to another's socket of mode 600

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** `io_uring` ran the `connect` while `/proc` showed a `stat`.
- **Cause:** the mount allows a look-up because of the call that `/proc` shows.
- **Fix:** the kernel checks permissions where it can. Elsewhere, a user with no right to a socket or a FIFO gets a node apart, whatever `/proc` shows. See [353](../353-the-kernel-checks-permissions.md).
- **Test:** `TestD10...`
