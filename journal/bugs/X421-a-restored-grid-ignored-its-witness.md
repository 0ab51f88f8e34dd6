# X421. In a grid that had been restored, a stale site ignored the witness

**Showed.** After a restore from a backup, one site went on alone, failed over, and died. The other came back, took the running witness to be down, and could not be promoted.

**Cause.** A server ignores a witness that tells of an unknown epoch above a ceiling ([M5](M5-lying-witness.md)). That was 2^36, and a restore's epoch is the time in milliseconds, which is higher.

**Fix.** The ceiling is 2^42, which the clock reaches in 2109. A restore believes the stores up to the same number.

**Test.** `TestX421TheWitnessIsHeardInAGridThatWasRestored`.

**Cost.** None.

**Found by** a tester of X363's fix.
