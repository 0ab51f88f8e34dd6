# X3959. A job outlives a mount that has lost its notes

- **Found by:** a review of what [X3614](X3614-a-job-outlives-the-restart-of-a-mount-that-cannot-see-it.md) left.
- **Shows:** a mount restarts without its `/run/twinfs-locks`, as in a new container. A job that had a lock goes on, and overwrites the next holder's work.
- **Cause:** only those notes tell a mount of the locks of the last one.
- **Fix:** while a mount has notes, the directory that it covers has an extended attribute that names it. A job can go on only where both mounts share that directory.
  A mount that finds such a mark and no notes takes every open file of the old mount for a lock file.
  Notes as files there would show once it is unmounted, and stop its `rmdir`. An attribute for each lock would not fit in ext4's 4 KiB.
- **Cost:** two local system calls when a mount's first lock is taken and its last let go.
- **Test:** `TestX3959...` in `test/posix`.
- **Still open:** [X4061](X4061-a-mount-loses-both-its-notes-and-its-mark.md).
