# X3559. A daemon's renamed file holds up the mount's root

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** a file in the mount's top directory is mapped by a program whose parent opened it and has exited. Another machine renames it there, shortens it and changes its mode. After a look at the old name, an open of the new one with `O_CREAT` gives `EIO`. With the old name in a subdirectory it succeeds in 0.5 s.
- **Cause:** all three of [X2230](X2230-a-look-up-waited-for-its-callers-lock.md)'s ways to the kernel's inode need the root's lock, which the caller has.
- **Open.** No fix was tried.
- **Test:** `TestX3559...` in `test/posix`.
