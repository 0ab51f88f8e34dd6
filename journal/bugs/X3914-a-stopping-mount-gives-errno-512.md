# X3914. A stopping mount gives errno 512

- **Found by:** independent testing of X3612's fix. 0.3.0 has it too.
- **Class:** a wrong error.
- **Promise:** posix.md: after SIGTERM, "Later calls give `ENOTCONN`".
- **Showed:** `flock` was waiting for a lock when its mount got SIGTERM. It printed "Unknown error 512".
- **Cause:** `abandoned` in `mount/call.go` ends the wait as if it were interrupted. The kernel turns a lock's `EINTR` into `ERESTARTSYS`, which reaches the program since no signal is pending.
- **Fix:** a stopping mount ends the wait with `ENOTCONN`.
- **Test:** `TestX3914...`
