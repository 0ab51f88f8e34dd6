# X3891. A sound ".." is refused in a moved tree

- **Found by:** independent testing of the mounts, against 0.3.0.
- **Class:** an error where none is due.
- **Promise:** posix.md: the answers of one local disk. The directory that `..` leaves has the parent that it had.
- **Showed:** a job worked in `old/job/step`, and another machine moved `old/job`. `mv ../out /FULL/PATH` and `ln` gave `ESTALE`. So did reading a link with a full path as its target, by `../input` or by a name such as `a..b`. 0.3.0 does all of these.
- **Cause:** X3573's fix. `climbSoFar` in `mount/dotdot.go` takes any request about a directory above the start for a climb, though the kernel may be coming down from the root for the other path or for a link.
- **Fix:** [the one rule](../401-where-a-call-may-have-started.md) suspects no directory that is higher than the call can have climbed.
- **Test:** `TestX3891...`
