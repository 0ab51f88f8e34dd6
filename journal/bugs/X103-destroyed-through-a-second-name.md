# X103. Another's file was destroyed through a name outside its project

- **Found by** a tester of the first fixes.
- **Showed:** Bob removed the name in the project, and then an older one outside it. Ada's file and its versions were gone.
- **Cause:** T9 guarded moves, but a file also follows its last name out of a project.
- **Fix:** another's file that has versions, and is deleted where there is no trash, goes to that of its newest version's project.
- **Test:** `TestX103AnothersFileIsNotDestroyedThroughANameOutsideItsProject`.
- **Cost:** it counts against that project until it expires, even beyond its limit.
