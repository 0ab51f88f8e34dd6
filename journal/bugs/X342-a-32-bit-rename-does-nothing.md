# X342. A 32-bit program's rename could succeed, and do nothing

- **Found by** a developer, while working on related bugs.
- **Showed:** by reading the code, as part of [X190](X190-unseen-rename-does-nothing.md).
- **Cause:** `/proc/TID/syscall` gives such a program's calls by their own numbers, so [R3](R3-rename-does-nothing.md)'s fix did not know them for renames.
- **Fix:** on x86-64 it knows those three numbers. No 64-bit call that has one follows a path.
- **Test:** `TestX342A32BitProgramsRenameIsSeen`.
- **Cost:** none.
