# X3559. A daemon's renamed file holds up the mount's root

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** a file in the mount's top directory is mapped by a program whose parent opened it and has exited. Another machine renames it there, shortens it and changes its mode. After a look at the old name, an open of the new one with `O_CREAT` gives `EIO`. With the old name in a subdirectory it succeeds in 0.5 s.
- **Cause:** all three of [X2230](X2230-a-look-up-waited-for-its-callers-lock.md)'s ways to the kernel's inode need the root's lock, which the caller has.
- **Fix:** a fourth way looks among the files and mappings of every process. An inode that has no name in the kernel is kept by one of those. It begins only once the others have failed or are slow.
- **Test:** `TestX3559...` in `test/posix`.
