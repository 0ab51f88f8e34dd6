# X3555. A primary that keeps stopping holds reads up

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** the primary is stopped for 1.5 s after each 0.1 s. On a machine at a load of 300, the longest of 2,206 reads took 4.5 s, where 3 s is the target. With stops of 1.2 and 1.8 s the target was met.
  No call failed or was flagged, though three reads were flagged [once before](../218-limping-servers.md).
- **Cause:** followers give no current answer while such a primary keeps its office, which is until it is found to limp. In the simulation of the protocols, with stops of 1.2 to 1.55 s and runs of 2 to 100 ms, none did for 5.0 to 9.7 s.
  Reads then depend on catching the primary awake. With stops of 1.8 s or more it is replaced, and the gap was at most 1.7 s. With runs of 0.7 s it was at most 1.5.
- **Open.** No fix was tried.
- **Tests:** `TestX3555...` in `internal/testing/sim` forces that gap. The one in `test/slow` times real reads, and passes whenever they all catch the primary.
- **Seen again** in the fault `meta-stutters`, on overloaded cores: stops of 2.0 and 2.2 s, 0.7 s apart, had five reads flagged. It was guessed that the woken server wins its office back and stops again.
  The simulation of the protocols says not: over 121 pairs of stop and gap, the standby won every election, and served within 3.2 s.
