# D2: a 32-bit program's read into a mapping lost pages

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** every call succeeded, and some pages were zero.
- **Cause:** `/proc` gives a 32-bit program's calls by i386's numbers, and the mount read them as x86-64's.
- **Fix:** that of [D1](D1-a-32-bit-programs-failed-write-truncates.md).
- **Test:** `TestD2...`
