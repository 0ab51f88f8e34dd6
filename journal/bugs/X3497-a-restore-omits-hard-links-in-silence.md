# X3497. A restore omits hard links in silence

- **Found by:** independent testing of random removals and restores.
- **Class:** wrong answer.
- **Promise:** quotas.md: it cannot bring back "a name that was one of several hard links. It then fails, and says what it left".
- **Showed:** a tree with two names of one file was removed and restored. The command said "restored 2 files" and exited 0, and one name was missing. So it is if the other name is outside the tree, and in 0.3.0.
- **Cause:** a lost link is reported only through an older file of its name (`superseded` in `client/trash.go`). With none, nothing tells the restore of it (read).
- **Fix:** open. Have the trash say that a directory lost links, as `lostLinksKey` records, and fail.
- **Test:** `test/finds/X3497-a-restore-omits-hard-links-in-silence.py`.
