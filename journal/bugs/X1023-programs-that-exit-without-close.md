# X1023. Programs that exit without closing their client use up their user's sessions (open)

- **Found by** a tester of [X536](X536-frozen-just-after-a-first-open.md)'s fix.
- **Shows:** a Go program that reads a file of 1 MiB and exits without `Close` was run 1,035 times in 35 s. Forty seconds later its user's `twinfs mkdir` was refused: "has 1024 clients already". Reads went on. Killed commands do the same.
- **Cause:** since X536's fix a reader reports its first open, and a session that has reported an open file lasts ten minutes. The primary cannot tell an exit from a pause.
  X536 was worse, as it broke a read that was promised. This refuses clearly, loses nothing, and ends by itself.
- **Not fixed,** and nothing was built. Ending silent sessions at the limit would break PR51. A limit above all that the rate of new sessions allows in ten minutes would be 16 times the present one, and so would what one user can cost the primary.
- **Left to try:** separate room for sessions that are opened only to report a read. That would spare the changes of other programs, unless those read after they have written.
- **Test:** `TestX1023...` in `meta/sessions`, marked as a known bug.
