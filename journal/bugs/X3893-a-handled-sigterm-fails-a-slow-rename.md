# X3893. A handled SIGTERM fails a slow rename

- **Found by:** independent testing of the mounts, against 0.3.0.
- **Class:** an error where none is due.
- **Promise:** posix.md: "Only death interrupts a change".
- **Showed:** a job renamed its open checkpoint into place while a site's stores were paused. After 8 s it got a SIGTERM, which it handles with `SA_RESTART`. The rename gave `EINTR`. With 0.3.0 it succeeds.
- **Cause:** X3454's fix. `awaitSlowSave` in `mount/slowrename.go` waits within a look-up, which has only a question's patience.
- **Fix:** that wait has a change's patience.
- **Test:** `TestX3893...`
