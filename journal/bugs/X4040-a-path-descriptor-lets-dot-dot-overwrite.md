# X4040. A path descriptor lets `..` overwrite another file

- **Found by:** independent testing of the fixes to the mount.
- **Promise:** if another machine moves a process's directory, `..` gives `ESTALE` (posix.md).
- **Showed:** a traced job opened `old/job` with `O_PATH`, and closed it. After a move to `new/job`, it opened `..` with `O_PATH`, and overwrote `old/result` with no error. It got `ESTALE` before the fix of X3913.
- **Cause:** `noteHeldByName` in `internal/access/mount/dotdot.go` notes every directory on the way of any `O_PATH` open or `openat2`, by thread and not by descriptor. The note outlives the descriptor, and `mayHaveStrayedTo` then trusts any other one.
- **Fix:** only the directory at which the open ends is noted, and a thread's notes go when it is seen to open a path with `..` in that way.
  Where the kernel checks no permissions that open sends no request, so there a directory is noted only if the job has already been moved out of it.
- **Cost:** on such a mount, a `cp` into the old parent that is under way during the move gives `ESTALE`.
- **Test:** `TestX4040...`
- **Still open:** [X3700](X3700-a-hidden-programs-dot-dot.md), on such a mount, if a thread names the old parent after the move and then climbs to it.
