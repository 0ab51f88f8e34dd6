# J3: a job outlived the restart of its mount, and overwrote the next holder's result

- **Found by:** independent testing of mounts.
- **Showed:** both jobs of `flock LOCK job` exited 0, and one's entry was missing.
- **Cause:** only the old process knew who worked under which lock.
- **Fix:** a mount keeps [a local note](../352-work-carries-its-locks.md) of each lock file, and the next refuses those who still have one open.
- **Test:** `TestJ3...`
- **Cost:** an empty local file for each open file that has had an exclusive lock on all of it. A mount of 0.3.0 leaves no note.
- **What it left:** [X3614](X3614-a-job-outlives-the-restart-of-a-mount-that-cannot-see-it.md).
