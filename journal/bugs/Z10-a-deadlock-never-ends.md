# Z10: two programs that locked in opposite orders waited for ever

- **Found by:** independent testing of the documented limits.
- **Showed:** on one mount, both still waited after 40 s.
- **Cause:** waiters only asked again, and nobody looked for a cycle.
- **Fix:** each second, a waiter follows the holders that wait on its own mount, and gets `EDEADLK` if they lead back to it. A cycle through two mounts is still not found (X3191).
- **Test:** `TestZ10...`
