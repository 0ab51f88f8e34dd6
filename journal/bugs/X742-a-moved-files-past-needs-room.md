# X742. In a full project, a rename makes what was kept before a split or a dissolution expire early (open)

- **Found by** [X702](X702-a-rename-shortened-a-versions-stay.md)'s fixer, by reading.
- **Shows:** the versions of a renamed file go at the old project's shorter time if they do not fit the new one's limit. Those of a file that kept its name stay.
  The same goes for the trash below a directory that was moved into a new one ([X743](X743-a-new-directory-shortened-a-stay.md)).
- **Cause:** an inode does not say where it was renamed from, so it may have been moved in from the old project.
- **Why it stays:** to pass it on regardless would let anybody exceed a limit. Telling the two apart needs a change to the inode's format, which was not tried.
- **Test:** `TestX742...` in `meta/namespace`, expected to fail. The case `full` of `TestX702...` has the present behaviour, and must change with a fix.
