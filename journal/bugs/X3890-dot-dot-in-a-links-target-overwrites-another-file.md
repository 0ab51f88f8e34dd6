# X3890. ".." in a link's target overwrites another file

- **Found by:** independent testing of the mounts.
- **Class:** loss.
- **Promise:** posix.md: if another machine moves a process's directory, `..` gives `ESTALE`. It is what X3573's fix leaves.
- **Showed:** a job worked in `old/job/step`, where `top` is a link to `..`, and `out` one to `top/../result`. Another machine moved `old/job`. A write to `out` overwrote `old/result`. So does one to `/dev/fd/7/../result`, where 7 is `job`. 0.3.0 does the same.
- **Cause:** `readlink` in `mount/names.go` still checks a target as cleaned text, so `top/..` cancels out. `checkClimbs` looks further only if the call's own path has `..`, and `climbSoFar` knows `/proc/` but not `/dev/fd/`.
- **Fix:** [the one rule](../401-where-a-call-may-have-started.md) counts each `..` in the links that a call has read.
- **Test:** `TestX3890...`
