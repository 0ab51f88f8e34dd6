# X3892. A second rotation loses a log's lines

- **Found by:** independent testing of the mounts.
- **Class:** loss.
- **Promise:** posix.md: an `open` of a running job's log elsewhere "has its latest lines saved". X3396 excepts only a log's first 5 s.
- **Showed:** a job had long written a log without `O_APPEND`, and another machine had copied and truncated it. The log was then read on the job's machine, or the job called `fsync`. A line written a second before the next rotation was in neither file, and no call failed. 0.3.0 does the same.
- **Cause:** `OpenedElsewhere` in `files/stat.go` takes a file for a log only while its saved size is above zero. Once the mount has learnt of the truncation, that is false until the next background save.
- **Fix:** as for X3396, all that extends a file is saved for a reader.
- **Test:** `TestX3892...`
