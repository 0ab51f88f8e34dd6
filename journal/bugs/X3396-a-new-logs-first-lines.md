# X3396. A copy and a truncation lose a new log's first lines

- **Found by:** the fix of X3572, as what that leaves.
- **Showed:** as B4, for a log without `O_APPEND` that has had no save yet.
- **Cause:** until then it cannot be told from any other file that is half written.
- **Fix:** `OpenedElsewhere` saves all that only extends a file, and no longer guesses what is a log.
- **Cost:** a reader sees part of a file that is being written, as on a local disk, where it saw none. It waits for that save.
- **Test:** `TestX3396...`
