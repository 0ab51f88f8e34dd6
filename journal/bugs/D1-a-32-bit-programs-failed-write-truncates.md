# D1: a 32-bit program's failed write cut off another machine's bytes

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** 900 kB that another site had closed were gone after a failed direct `pwrite`.
- **Cause:** `/proc` gives a 32-bit program's calls by i386's numbers, and the mount read them as x86-64's. The kernel's truncation after a failed write was believed in any known call that was no write.
- **Fix:** a call is named once, for its ABI. If the stack and the program counter are below 4 GiB, `auxv` says how wide the program is. A 32-bit call that is not in the table is unknown. Only an `ftruncate` is believed without a doubt. A 64-bit program's `int 0x80` is still misread.
- **Test:** `TestD1...`
- **Cost:** a 32-bit program's calls read one more file in `/proc`.
- **Followed by:** [X3613](X3613-a-64-bit-programs-int-0x80-is-misread.md).
