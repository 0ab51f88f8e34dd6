# X4123. Another job takes a lost creation's report

- **Found by:** independent testing of the fix of X3707.
- **Showed:** a job's `O_EXCL` creation was written behind, and lost. Another session's `sync DIR` opened the directory, and the job went on untold.
- **Cause:** a creation is sent in the background, with a context that had no job.
- **Fix:** it keeps its maker's.
- **Test:** `TestX4123...`
