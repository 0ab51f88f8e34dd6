# Z10: two programs that locked in opposite orders waited for ever

- **Found by:** independent testing of the documented limits.
- **Showed:** on one mount, both still waited after 40 s.
- **Cause:** waiters only asked again, and nobody looked for a cycle.
- **Fix:** each second, a waiter had its mount search for a cycle. The primary now does that (X3191).
- **Test:** `TestZ10...`
