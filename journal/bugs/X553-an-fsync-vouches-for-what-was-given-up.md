# X553: a mount showed, and vouched for, what a promotion had given up

- **Found by** a tester of the operator's tools.
- **Showed:** a program's bytes were saved at a child's `exec`, on a site that was then given up. Its first `fsync` and its `close` succeeded, and the bytes were gone. `stat` and reads of open files showed the lost history, unflagged.
- **Cause:** generations go back at a promotion, and the mount took a lower one for an old answer. Only unsaved bytes counted as lost.
- **Fix:** the epoch leaps at a forced promotion or a restore. After a leap an open file is refreshed before it is shown or read, and what a descriptor has saved since its last `fsync` counts as lost (`files/givenup.go`).
- **Test:** `TestX553...`.
- **Cost:** such a descriptor gets one `EIO` even if its bytes were kept.
- **Later:** [X800](X800-two-promotions-share-an-epoch.md) made the epoch leap even past a promotion that the voters have forgotten.
- **Not covered:** pages that are mapped, until the file is next read or asked about.
