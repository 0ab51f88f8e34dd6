# X22. A file whose bytes had been dropped replaced the last good one

- **Found by** a developer, while working on related bugs.
- **Showed:** `job >new && mv new result` succeeded over a quota, and left an empty result. The job's close was at its exit.
- **Cause:** A rename looked only at writers that were still open.
- **Fix:** A rename that would replace a file fails with `EIO` (see X140) if the file that it moves has a loss (F2) that no `fsync` has reported.
- **Test:** `TestX22AFileThatHasLostBytesDoesNotReplaceAnother`.
- **Cost:** Two more look-ups for each rename on a mount that has such a loss. A rename to a free name, which destroys nothing, succeeds as in Linux.
