# D3: a 32-bit program's append overwrote a closed record

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** the `RWF_APPEND` of its `pwritev2` was not seen.
- **Cause:** `/proc` gives a 32-bit program's calls by i386's numbers, and the mount read them as x86-64's.
- **Fix:** that of [D1](D1-a-32-bit-programs-failed-write-truncates.md).
- **Test:** `TestD3...`
