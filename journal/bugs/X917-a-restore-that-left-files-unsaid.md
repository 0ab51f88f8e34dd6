# X917. `trash restore` succeeded, and left what was below a directory that had no trash

- **Found by** a tester of [X907](X907-the-way-to-the-trash-was-reclaimed.md)'s fix.
- **Showed:** it exited 0, and either said nothing of those files or said that others had their paths.
- **Cause:** such a directory is not in the trash, so its files were taken for those of an earlier one of the same name.
- **Fix:** they are counted, and the command fails with one's path and what to do.
- **Cost:** none.
- **Test:** `TestX917...` in `test`.
