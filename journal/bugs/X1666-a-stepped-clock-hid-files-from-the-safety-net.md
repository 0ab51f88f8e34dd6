# X1666. A stepped clock hid files from the safety net

- **Found by** [an attack on the safety net](../174-attacking-the-safety-net.md).
- **Showed:** the primary's clock was put back during an outage, or forward just as one began. Files that had changed meanwhile were dated outside the absence, and their removal was not caught.
- **Fix:** an absence begins by the earlier of the time of day and the steady clock, and ends by the later.
- **Left:** a file that is saved while the clock is ahead, if the clock is put right again before the outage ends and the step was longer than the rest of the outage. That is [X1763](X1763-a-clock-that-jumps-ahead-and-back.md).
- **Test:** `TestX1666...` in `internal/meta/namespace`.
