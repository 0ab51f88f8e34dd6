# R2 = R1: a rename that outlasted a cut moved the wrong file

- **Found by** the review of 0f0cbb5.
- **Showed:** a cut-off site renamed `latest/f` to `run1/best`, after `latest` had been pointed from run1 to run2. The cut healed, the call returned 0, and run1/f had moved.
- **Cause:** a node keeps one stale path for each thread. Both paths came to one directory, so the second erased the doubt on the first, which was never followed again.
- **Fix:** the look-ups of a rename, an exchange or a link take no flagged answer. If the mount cannot see the system call, and the thread has had a flagged look-up since its
  last such call, it waits for current answers and has the kernel start the call again (`revalidateBothPaths`).
- **Tests:** `TestR1...` and `TestR2...`, one of them with a mount in a process namespace of its own.
- **Cost:** at a cut-off site these calls give `EROFS` even where a flagged answer would have given `ENOENT`, `EEXIST` or `EXDEV`, or the path only passes through the mount.
