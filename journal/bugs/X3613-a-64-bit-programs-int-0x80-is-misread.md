# X3613. A 64-bit program's `int 0x80` is misread

- **Found by:** a review of what [D1](D1-a-32-bit-programs-failed-write-truncates.md) left.
- **Shows:** The mount misreads a call that a 64-bit program makes with `int 0x80`. So its `..` can overwrite a file in the old parent of a moved directory.
- **Cause:** `/proc` does not say which table a call's number is from, so `creat` passes for `lseek`.
- **Fix:** a call that has no known path [counts as untraced](../401-where-a-call-may-have-started.md). The 32-bit renames and `symlink` are known by their numbers and arguments.
  Reading the instruction was not chosen: `mmap` holds the lock that this needs, while it waits for the mount.
- **Test:** `TestX3613...`
