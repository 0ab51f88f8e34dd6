# D6: a 32-bit program's stale stat was not flagged

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** the look-up for its `getxattr` erased the flag.
- **Cause:** `/proc` gives a 32-bit program's calls by i386's numbers, and the mount read them as x86-64's.
- **Fix:** that of [D1](D1-a-32-bit-programs-failed-write-truncates.md).
- **Test:** `TestD6...`
