# X3063. Both processes of a deadlock get EDEADLK

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** PR64: the answers of one local disk, which fails one of them.
- **Showed:** both failed in 6 of 8 tries. In 0.3.0 both wait for ever (Z10).
- **Cause:** the two waits of ec97b14b search at the same moment, and each still finds the other in `waits`.
- **Fix:** open. Choose the victim under a mutex: check that the cycle's waits are all still there, and take its own out.
- **Test:** `test/finds/X3063-both-sides-of-a-deadlock-fail.py`.
