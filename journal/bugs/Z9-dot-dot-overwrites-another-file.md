# Z9: `..` leads to the directory that a job was moved out of

- **Found by:** independent testing of the documented limits.
- **Showed:** another machine moved `old/job` to `new/job`. The job wrote `../result`, over `old/result`.
- **Cause:** the kernel follows `..` by itself, to the parent that it last saw.
- **Fix:** the mount reads its caller's path. If that, or a symbolic link, climbs out of a directory that has another parent by now, the call gives `ESTALE`. An untraced program's path cannot be read, which stays among the manual's limits.
- **Test:** `TestZ9...`
- **Cost:** two more system calls for each look-up.
- **Since replaced** by [a rule that does not rest on the path](../401-where-a-call-may-have-started.md).
