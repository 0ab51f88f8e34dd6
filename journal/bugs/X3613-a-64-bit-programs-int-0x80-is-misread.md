# X3613. A 64-bit program's `int 0x80` is misread

- **Found by:** a review of what [D1](D1-a-32-bit-programs-failed-write-truncates.md) left.
- **Shows:** The mount misreads a call that a 64-bit program makes with `int 0x80`. So its `..` can overwrite a file in the old parent of a moved directory.
- **Cause:** `/proc` does not say which table a call's number is from, so `creat` passes for `lseek`.
- **Open.** No fix has been tried. One that might do: read the instruction before the program counter, which costs each traced call a system call.
- **Test:** `TestX3613...`, which is expected to fail.
