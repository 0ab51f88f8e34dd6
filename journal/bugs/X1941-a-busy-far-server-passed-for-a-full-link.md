# X1941. A busy server at the far end passed for a full link

- **Found by** a search for the cause of X1745, in the governor's model. It was not reproduced on a grid, so X1745 may have another.
- **Showed:** with 15 ms of run queue at the server that stamps the probes, and a lull each second, transfers got 0.6% of an empty link.
- **Cause:** the governor allowed for late timers on its own machine, and not on the other.
- **Fix:** an echo says how late its server's timers are, and the worse of the two counts. The model then uses over 90%.
- **Cost:** while either end is starved, a link that really is full keeps a longer queue.
- **Wrong guess:** a far server that runs only every 15 or 41 ms does no harm. Enough probes are on time.
- **Test:** `TestX1941...` in `net/pace`.
