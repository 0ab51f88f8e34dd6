# X3063. Both processes of a deadlock get EDEADLK

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** the answers of one local disk, which fails one of them.
- **Showed:** both failed in 6 of 8 tries. In 0.3.0 both wait for ever (Z10).
- **Cause:** the two waits of ec97b14b search at the same moment, and each still finds the other in `waits`.
- **Fix:** a waiter fails only if, under a mutex, all the waits of its cycle are still there. It takes its own out before it lets the mutex go.
- **Test:** `TestX3063...`
