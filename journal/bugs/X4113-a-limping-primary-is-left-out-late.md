# X4113. A limping primary is left out late on a starved machine

- **Found by:** `meta-limps` in the table of faults, under the race detector, once.
- **Showed:** a primary was stopped for nine tenths of each second. It lost its office after 6 s, but was still in sync after 20. No call failed, and no answer was wrong.
  With ten busy loops and two grids on four cores, the row failed twice in two runs, for a follower.
- **Cause:** only a primary counted, and only while it waited for the server. A starved limper soon misses a whole lease. It was then dropped as silent, or lost its office, and the count began again or not at all.
  The status also called a known limper `cut-off` whenever it had missed a lease.
- **Fix:** each server counts its own freezes, and gossips when the count is full ([437](../437-a-limper-keeps-its-own-count.md)). A limper that the primary has heard within 10 s is shown as `slow`.
- **Test:** `TestX4113...` in `testing/sim`.
