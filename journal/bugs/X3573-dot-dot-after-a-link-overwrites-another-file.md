# X3573. ".." after a link overwrites another file

- **Found by:** independent testing of the mounts.
- **Class:** loss.
- **Promise:** posix.md: if another machine moves a process's directory, `..` gives `ESTALE`. It is what Z9's fix leaves.
- **Showed:** a job worked in `old/job/step`, where `top` is a link to `..`. Another machine moved `old/job` to `new/job`. A write to `top/../result` then overwrote `old/result`. `/proc/self/cwd/../result` from `job` does too. 0.3.0 does the same.
- **Cause:** `checkClimb` in `mount/dotdot.go` cleans the path as text, so `top/..` cancels out, and it checks only leading `..`. The link's own target is checked apart, and stays inside what moved.
- **Fix:** if a relative path has `..`, every directory from its start up to the one that is asked about is checked.
- **Test:** `TestX3573...`
