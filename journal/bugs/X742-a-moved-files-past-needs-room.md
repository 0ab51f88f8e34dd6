# X742. In a full project, a rename made what was kept before a split or a dissolution expire early

- **Found by** [X702](X702-a-rename-shortened-a-versions-stay.md)'s fixer, by reading.
- **Showed:** the versions of a renamed file went at the old project's shorter time if they did not fit the new one's limit. Those of a file that kept its name stayed.
  The same went for the trash below a directory that was moved into a new one ([X743](X743-a-new-directory-shortened-a-stay.md)).
- **Cause:** an inode did not say where it was renamed from, so it might have been moved in from the old project, to exceed a limit.
- **Fix:** a rename or a restore that does take a past to another project is noted, and only that past needs room.
- **Tests:** `TestX742...` in `meta/namespace`. The case `full` of `TestX702...` asserted the loss. It now really moves the file in, and expects what it did.
- **Cost:** a new kind of key, for each such inode. Release 0.1.0 ignores it: what crosses under a primary of that release passes without room, and it leaves the key when it frees the inode.
