# X3497. A restore omits hard links in silence

- **Found by:** independent testing of random removals and restores.
- **Class:** wrong answer.
- **Promise:** quotas.md: it cannot bring back "a name that was one of several hard links. It then fails, and says what it left".
- **Showed:** a tree with two names of one file was removed and restored. The command said "restored 2 files" and exited 0, and one name was missing. So it is if the other name is outside the tree, and in 0.3.0.
- **Cause:** a lost link is reported only through an older file of its name (`superseded` in `client/trash.go`). With none, nothing tells the restore of it.
- **Fix:** the trash names the last link that a deleted directory lost, and the restore fails with that. It passes over a name that lasted under a minute and went before the removal, as Git's do. A directory that was not itself deleted is not reported.
- **Test:** `TestX3497...`.
- **Cost:** a new field in `Trashed`.
