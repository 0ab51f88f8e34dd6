# X720. A hidden job escaped its lost lock by becoming another user

- **Found by** a tester of [X560](X560-a-lost-lock-and-hidden-descriptors.md)'s fix.
- **Showed:** On a mount without `CAP_SYS_PTRACE`, `( flock 9; su USER -c job ) 9>LOCK` overwrote the next holder's result after a long cut.
- **Cause:** A caller whose descriptors are hidden was held only to its own user's locks.
- **Fix:** It is also held to a lock if it descends from the parent of the process that took that.
- **Test:** `TestX720ALostLockStopsAHiddenJobThatBecomesAnotherUser`.
- **Cost:** That parent's other hidden descendants get `EIO` too, until the lost lock is let go.
- **Replaced** by the wider fix of [X721](X721-a-lost-lock-and-another-unseen-user.md).
