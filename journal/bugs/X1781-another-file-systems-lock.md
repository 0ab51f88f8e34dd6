# X1781. Another file system's lock was taken for the mount's

- **Found by** CI: `TestX1086...` failed once, beside other grids that had locked a directory of the same inode number.
- **Cause.** The mount searched `/proc/locks` by inode number alone, as 0.2.0 did. It then shut a moved directory's new node, which nobody had locked.
- **Fix.** It matches the device too.
- **Test:** `TestX1781...` in `internal/access/mount/caller`. `TestX1086...` is unchanged.
