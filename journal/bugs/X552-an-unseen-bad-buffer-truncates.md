# X552: an unseen asynchronous write from a bad buffer can truncate a file (open)

- **Found by** its fixer, as what [X551](X551-a-failed-write-truncates.md) leaves.
- **Cause:** the write fails in the kernel, so the mount gets only the truncation, and cannot see who sends it.
- **Left to try:** suspecting every unseen truncation to the kernel's size. The mount has only bounds on that, so it would first have to measure it, or it would refuse real ones.
- **Test:** `TestX552...`, marked as a known bug.
