# X104. A restore let in a group that had been shut out

- **Found by** a tester of the first fixes.
- **Showed:** the files of a directory of mode 0705 went into one of that mode with another group.
- **Cause:** T13 took a directory with no rights for its group to be private.
- **Fix:** the group and ACL must match unless only the owner has rights.
- **Test:** `TestX104ATreeDoesNotGoWhereAGroupIsNoLongerShutOut`.
- **Cost:** none.
