# X3396. A copy and a truncation lose a new log's first lines

- **Found by:** the fix of X3572, as what that leaves.
- **Showed:** as B4, for a log without `O_APPEND` that has had no save yet.
- **Cause:** until then it cannot be told from any other file that is half written.
- **Fix:** open. `OpenedElsewhere` could save all that only extends a file. Readers would then meet half-written files far more often, which has not been tried.
- **Test:** `TestX3396...`
