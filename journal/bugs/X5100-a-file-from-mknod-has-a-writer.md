# X5100. A file that mknod(2) made had a writer for ever

- **Found by:** `twinfs immutable on`, which refused such a file as "open for writing" after its maker had gone.
- **Cause:** a mount makes every regular file with a range lease on the whole of it, for the `open` that usually follows. After `mknod(2)` none does, and nothing ended the lease but another client's write, or the end of the mount.
  Meanwhile the tree could not be frozen, and the mount and the servers each kept a record for the file.
- **Fix:** the mount ends the lease once the file is made. That of a 0.4.0 mount lasts until it is upgraded.
- **Test:** `TestX5100AFileThatMknodMadeHasNoWriter`.
