# X1106. A program could not remove a file that it had made with `mknod`

- **Found by** a tester of [X1100](X1100-mv-deleted-what-it-never-copied.md)'s fix, which brought it.
- **Showed:** `EIO`, in a directory that the program had listed flagged.
- **Cause:** a regular file was noted as the program's own only when it was opened.
- **Fix:** `makeRegular` notes it if no open is to follow. It costs nothing more.
- **Test:** `TestX1106...` in `test`.
