# X131: files that many users had open overflowed the list of holds

- **Found by** a tester of the first fixes.
- **Seen:** 5,000 files, each open for 61 users of one mount, made a list longer than a primary keeps. The files with the highest numbers would be freed while open.
- **Cause:** S4's fix reports a hold for each user of a file, but the limit on open files counts files.
- **Fix:** every file gets one hold, a writer's if it has one. The other users get the room that is left, writers first. The list's order is fixed, so that an unchanged one is not sent again.
- **Test:** `TestX131FilesThatManyUsersHaveOpenAreAllReported`.
- **Cost:** none.
