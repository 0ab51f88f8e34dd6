# X1043. An unseen `ftruncate` to zero gives `EIO` beside an idle descriptor (open)

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix, which brought it as a recorded cost.
- **Shows:** on one machine, with no fault. While a descriptor that was opened with `O_TRUNC` has not been used, `truncate -s0` of the file gives `EIO`, and no `fstat` ends that.
- **Cause:** the kernel sets its size to zero some time after the open is answered. Until the descriptor is used, a truncation to zero may be the kernel's own, after a failed write.
- **Why it is open:** no fix was built, as both that were proposed would lose data, by the kernel's source.
  - A request under the inode's lock is no proof that the open has returned. `fuse_open` takes that lock only with a write-back cache or DAX.
  - The open ends with a truncation of which the mount sees only the removal of capabilities. That names no descriptor, and a failed write's truncation can follow it, just as an `ftruncate`'s would.
- **Left to try:** nothing that is known.
- **Test:** `TestX1043...`, marked as a known bug.
