# X643: a file that was renamed very often had no name at some times

- **Found by** a tester of the operator's tools.
- **Seen:** after 100 renames in a burst it was missing from `@TIME`, and a rollback left it in the trash and said that nothing differs.
- **Cause:** former entries were sampled as versions are. But a name, unlike contents, has no earlier one to stand for it: that may have gone to another file.
- **Fix:** all are kept. Sampling also bounded the history, so a rename that would have been skipped is refused once half of what a limit on files allows is used.
- **Test:** `TestX643EveryNameOfABusyFileIsKeptOrItsRenameRefused`.
- **Cost:** a record for each such rename. With a history half full, they and such removals of hard links get `EDQUOT`, and no directory is delegated.
