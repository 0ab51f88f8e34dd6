# X560. A job escaped its lost lock if the mount could not see its descriptors

- **Found by** a tester of [X440](X440-stores-outlive-a-lost-lock.md)'s fix.
- **Showed:** On a mount without `CAP_SYS_PTRACE`, `( flock 9; job ) 9>LOCK` overwrote the next holder's result after a long cut.
- **Cause:** The process that took the lock had gone, and one whose `/proc/PID/fd` could not be read was taken not to have the file open.
- **Fix:** Such a caller works under all its user's locks, as one outside the mount's process namespace does.
- **Test:** `TestX560ALostLockStopsAJobWhoseDescriptorsAreHidden`.
- **Cost:** That user's other hidden programs get `EIO` too, until the lost lock is let go. While a lock is held, a check makes two more system calls.
