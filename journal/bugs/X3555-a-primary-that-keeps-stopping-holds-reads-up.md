# X3555. A primary that keeps stopping holds reads up

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** the primary is stopped for 1.5 s after each 0.1 s. On a machine at a load of 300, the longest of 2,206 reads took 4.5 s, where 3 s is the target. With stops of 1.2 and 1.8 s the target was met.
  No call failed or was flagged, though three reads were flagged [once before](../218-limping-servers.md).
- **Cause:** not traced. That entry says that a server which is dropped for silence before its limp is known rejoins, and must be found slow again.
- **Open.** No fix was tried. On four cores with little else to do, the test passed once: the longest read took 2.5 s, and none was flagged.
- **Test:** `TestX3555...` in `test`.
- **Seen again** in the fault `meta-stutters`, on overloaded cores: stops of 2.0 and 2.2 s, 0.7 s apart, had five reads flagged. It was guessed that the woken server wins its office back and stops again.
  The simulation of the protocols says not: over 121 pairs of stop and gap, the standby won every election, and served within 3.2 s.
