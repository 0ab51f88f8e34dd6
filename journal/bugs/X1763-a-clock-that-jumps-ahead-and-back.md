# X1763. A clock that jumps ahead and back hides files from the safety net (open)

- **Found by** [X1666](X1666-a-stepped-clock-hid-files-from-the-safety-net.md)'s fixer, as what that leaves.
- **Shows:** during an outage the primary's clock is put ahead, a file is saved, and the clock is put right. If the step was longer than the rest of the outage, the file is dated after the absence, and the net does not take it.
- **Not taken:** ending the absence at the latest time that the clock showed. A jump of a year would make the absence last a year.
- **What would end it:** a second span, for the dates that were given while the clock was ahead, which expires with the first.
- **Test:** `TestX1763...` in `internal/meta/namespace`.
