# X2120. The kernel judged calls by a file's old owner and mode

**Found by** listing the kernel's uses of its own copy of those, since [X1981](X1981-an-old-mode-beside-a-cached-writer.md) had fixed one effect and left the cause.

**Showed.** With `--old-kernel`, a file was open for reading and writing, and another machine changed its owner or mode. The new owner's open with `O_NOATIME` gave `EPERM`.
So did a stranger's `link` to a file that was no longer set-user-ID, and with `--default-permissions` the new owner's `chmod`. Nothing was wrongly allowed, as the servers make their own checks.
The clearing of set-user-ID was right: the kernel flags each write of a caller without privilege whatever mode it has, and the mount goes by the file's own.
**Cause.** A reply that is voided for the sake of the size does not bring the owner or mode either. X1981's fix ran only with `--default-permissions`, only in a stat, and did not check that it had worked.
**Fix.** One rule, on every mount (`mount/kernelrights.go`). A look-up or stat whose reply may be voided, and which shows rights that the kernel may lack, is not answered until the mount has seen them in
the kernel's inode. Children make stats until then, under the inode's lock if the file has a writer. If that cannot be done in 10 s, the call gives `EIO`.
**Rejected.** A new node for the file, which the kernel fills from any reply: two nodes' mappings would not see each other's stores.
**Not ours.** For a call on a descriptor, such as `fcntl` with `O_NOATIME`, the kernel asks the mount nothing before it refuses. An `fstat` first brings the kernel up to date.
**Test.** `TestX2120...`, in `test/posix`.
