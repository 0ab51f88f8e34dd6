# X3614. A job outlives the restart of a mount that cannot see it

- **Found by:** a review of what [J3](J3-a-job-outlives-its-mounts-restart.md) left.
- **Shows:** If a mount with `--allow-unseen` restarts, an unseen job that had a lock goes on, and can overwrite the next holder's work.
- **Cause:** The new mount finds such jobs by their descriptors, which it cannot see.
- **Open.** No fix has been tried. One that might do: refuse all unseen callers while a note of a lock stands. Something must then tell when the job has ended.
- **Test:** `TestX3614...`, which is expected to fail.
