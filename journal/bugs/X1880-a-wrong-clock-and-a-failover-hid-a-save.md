# X1880. A wrong clock and a failover hid a save from the safety net

- **Found by** an attack on the fixes of [X1762](X1762-a-restart-forgets-a-changed-link.md) and [X1763](X1763-a-clock-that-jumps-ahead-and-back.md). It was shown on the rules alone, and not on a whole grid.
- **Showed:** a primary whose clock was an hour from the steady clock dated a save as its site was cut off. The next primary noted the absence by its own clocks, so the net did not take that file.
- **Fix:** a change whose date is over 10 s from the steady clock stores that date in its own record, and an absence takes in the stored dates. They are forgotten after two notes of a whole grid.
- **Not chosen:** having the primary store its clock's error when it sees it. A save can get into the journal ahead of that.
- **Cost:** none while clocks are right. Otherwise one more key is read for each change, and the net may take files from two minutes before an absence.
- **Test:** `TestX1880...` in `internal/meta/namespace`.
