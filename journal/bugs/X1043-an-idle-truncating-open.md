# X1043. An unseen `ftruncate` to zero gives `EIO` beside an idle descriptor (open)

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix, which brought it as a recorded cost.
- **Shows:** on one machine, with no fault. While a descriptor that was opened with `O_TRUNC` has not been used, `truncate -s0` of the file gives `EIO`, and no `fstat` ends that.
  By reading, so does a user's lengthening of a set-ID file, to a size that is suspected.
- **Cause:** the kernel sets its size to zero some time after the open is answered. Until the descriptor is used, a truncation to zero may be the kernel's own, after a failed write.
- **Why it is open:** no fix was built. It was proposed to take any request under the inode's lock as proof that the open has returned. But as far as we know the kernel holds that lock
  during such an open only with a write-back cache or DAX. That was not checked against its source, and a wrong guess would lose data.
- **Left to try:** check that; or find another sign that the open has returned.
- **Test:** `TestX1043...`, marked as a known bug.
