# X3823. A server that limps for part of the time is kept

- **Found by:** a review of the journal, in [218](../218-limping-servers.md).
- **Showed:** in the simulation, a follower that stops for 1.2 s in every 3 is still in sync after 30 s.
- **Cause:** a server limps only once its time behind exceeds its time level.
- **Fix:** a server counts its own freezes of 0.4 s or more, and needs four times as long to make up for one ([437](../437-a-limper-keeps-its-own-count.md)). This server is dropped after about 20 s.
  Shorter stops must still fill half of the time. An overloaded server, and two slow ones, are kept on purpose and outside the promise. A primary with a slow network was not run.
- **Test:** `TestX3823...` in `testing/sim`.
