# X3614. A job outlives the restart of a mount that cannot see it

- **Found by:** a review of what [J3](J3-a-job-outlives-its-mounts-restart.md) left.
- **Shows:** If a mount with `--allow-unseen` restarts, an unseen job that had a lock goes on, and can overwrite the next holder's work.
- **Cause:** The new mount finds such jobs by their descriptors, which it cannot see.
- **Fix:** a note stands for as long as `/sys` shows that the dead mount is in use. Meanwhile the changes of every caller with hidden descriptors are refused.
- **Cost:** an idle shell in the dead mount keeps those callers out too. The log names the note to delete. The notes must outlast a container.
- **Test:** `TestX3614...`
- **Left, and since fixed:** [X3959](X3959-a-job-outlives-a-mount-that-lost-its-notes.md).
