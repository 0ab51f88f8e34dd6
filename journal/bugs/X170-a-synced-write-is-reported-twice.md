# X170. A failed O_SYNC write is reported again, to another program (open)

- **Shows.** In the audit's load, an `fsync` or `msync` of bytes that can be saved gives `EIO` with no fault, or in place of `ENOSPC` at a full site. Nothing is lost.
- **Cause.** An earlier `O_SYNC` write to that file had failed on that mount, and said so. But it only saves, so the loss that F2 remembers stays unheard. In Linux such a write is an `fsync` too.
- **Test.** `TestX170AFailedSyncedWriteIsNotReportedAgain`, marked as a known bug.
