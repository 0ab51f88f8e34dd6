# X3912. `ftruncate` with too few stores goes by an old size

- **Found by:** independent testing of X3821's fix.
- **Class:** loss.
- **Promise:** promises.md: if the stores that are left cannot put a save on two machines, truncations give `EROFS`.
- **Showed:** a program had an empty file open, and another machine appended 300,000 bytes to it. One of the two stores died. `ftruncate` emptied the file, which no save could fill again.
- **Cause:** `Truncate` in `files/write.go` compares the new size with the one that this machine last saw.
- **Fix:** every `ftruncate` waits for the stores, whatever size it asks for.
- **Test:** `TestX3821...` in `test`, through its second mount.
