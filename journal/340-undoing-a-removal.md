# 340. Undoing the removal of a tree

The trash cannot tell an `rm -r` from the deletions that programs made before it. Bringing those back made SQLite undo a commit ([U5](bugs/U5-a-restore-undoes-a-commit.md)).
The options were reasoned, and only the last two were built.

| option | outcome |
|---|---|
| take what was deleted after the tree's last write | a journal is deleted just after the last write |
| cut at one fixed pause | a short one cuts a removal that a failover stalled, and a long one keeps a journal of 20 s ago |
| record the deleting process | `find -exec rm` has many, and one Python program may both commit and remove. It also costs every `unlink` a read of `/proc` |
| cut at a pause of a minute, or of a second if that is ten times as long as the tree had been quiet | built, and undone. A failover cut the removal of any tree with a fresh log, and half of it came back ([X3075](bugs/X3075-a-paused-removal-is-half-restored.md)) |
| know journals and locks by name | chosen. Time alone cannot part `sqlite3 ...; rm -r`, nor protect a restore into a directory that still exists, which by its nature takes deletions of any age |

Names and times alone also left `Gemfile.lock` and a log that was in use ([X3084](bugs/X3084-a-restored-database-lacks-its-log.md)). So a lock must be empty, and a log no newer than its database.
A fresh journal that went within 2 s of its database may be a commit's or a crash's. It stays, and the restore fails and names it.

Left: other files that programs had deleted come back, such as Git's `MERGE_HEAD`, unless `--since` leaves them out. A listing of `DIR@TIME` cannot fail, and omits a journal that is in doubt.
A fresh journal counted as spent if the removal stalled between it and its database, until [410](410-who-removed-a-journal.md).
