# X1282. X1044 remains beside a question about capabilities that is not finished (open)

- **Found by** [X1044](X1044-a-programs-removal-of-capabilities.md)'s fixer, by reading. It has not been seen on a real mount.
- **Shows:** as X1044, if a third unseen program asks for the capabilities just before the removal, and is killed, or held up for a whole commit, between the call's two requests.
- **Cause:** the mount then gets a question, a removal and a truncation, as it does from a real `ftruncate`.
- **Left to try:** having the kernel take the file's size at each removal, as `shrink` does. That starts a process within a truncation, and can wait as in [X1045](X1045-a-read-beside-an-allocation.md). It has not been built.
- **Test:** `TestX1282...` in `mount`, marked as a known bug.
