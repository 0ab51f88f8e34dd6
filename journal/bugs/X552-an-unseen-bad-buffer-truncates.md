# X552: an unseen asynchronous write from a bad buffer could truncate a file

- **Found by** its fixer, as what [X551](X551-a-failed-write-truncates.md) left.
- **Cause:** the write fails in the kernel, so the mount gets only the truncation, and cannot see who sends it.
- **Fix:** every unseen truncation to the kernel's own size is suspected: it changes no byte, and fails unless the file has that size. A `stat` may change the kernel's size
  while the truncation is on its way, so the sizes before it count too, until the kernel asks for `security.capability`, as it does before a program's truncation. [X983](X983-a-late-undo.md) has the present rule.
- **Tests:** `TestX552...`, on a grid and in `mount`.
- **Cost:** an unseen `ftruncate` to the very size that this machine last knew gives `EIO` if another has changed that since, until an `fstat`.
  Otherwise it takes one more round trip. An unseen write that fails can move the file's time of modification.
