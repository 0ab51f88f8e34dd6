# X1763. A clock that jumps ahead and back hides files from the safety net

- **Found by** [X1666](X1666-a-stepped-clock-hid-files-from-the-safety-net.md)'s fixer, as what that leaves.
- **Shows:** during an outage the primary's clock is put ahead, a file is saved, and the clock is put right. If the step was longer than the rest of the outage, the file is dated after the absence, and the net does not take it.
- **Not taken:** ending the absence at the latest time that the clock showed. A jump of a year would make the absence last a year.
- **Fix:** an absence has the latest date that was given in it, beside the end by which it expires. Memory would not do, since a restart is how clocks are often put right. So the primary stores a horizon 20 s ahead of its clock, and renews it when the clock has gone half way.
- **Costs:** a small record every 10 s during an absence. After a failover in mid-absence, the net may take files that were made up to 20 s after its end.
- **Test:** `TestX1763...` in `internal/meta/namespace`.
