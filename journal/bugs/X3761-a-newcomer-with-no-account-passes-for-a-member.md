# X3761. A newcomer with no account passes for a member

- **Found by:** a review of the fix of [X3621](X3621-a-restore-gives-a-newcomer-the-file-that-it-owned.md).
- **Shows:** as X3621, if the file's owner has no account or the project has since changed its group, and a set-group-ID directory gave it the project's group.
- **Cause:** on an administrator's mount, groups come with each request, and the grid keeps none.
- **Open.** Such a file is the same as a member's. To leave all those would end the restore of a whole project once its top is opened. That was not built.
  Nor would it protect anyone: the refusal's advice is to close the top, restore, and open it again, which gives her the same file and narrows nothing.
  Leaving only files that others may write misses her directories, and undoes the fix of [X3925](X3925-a-member-is-taken-for-a-newcomer.md) for any project with a umask of 002. A real fix needs a record of who was in a group, and when. All this is by reading.
- **Test:** `TestX3761...`, which is expected to fail.
