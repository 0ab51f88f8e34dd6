# 340. Undoing the removal of a tree

The trash cannot tell an `rm -r` from the deletions that programs made before it. Bringing those back made SQLite undo a commit ([U5](bugs/U5-a-restore-undoes-a-commit.md)).
The options were reasoned, and only the last two were built.

| option | outcome |
|---|---|
| take what was deleted after the tree's last write | a journal is deleted just after the last write |
| cut at one fixed pause | a short one cuts a removal that a failover stalled, and a long one keeps a journal of 20 s ago |
| record the deleting process | `find -exec rm` has many, and one Python program may both commit and remove. It also costs every `unlink` a read of `/proc` |
| cut at a pause of a minute, or of a second if that is ten times as long as the tree had been quiet | chosen. Programs tidy up just after they write, and people remove trees later |
| know journals and locks by name | chosen as well. Time alone cannot part `sqlite3 ...; rm -r`, nor protect a restore into a directory that still exists, which by its nature takes deletions of any age |

A journal that a crash left is still restored, unless it was deleted within 2 s of its last write, and before its database.

Left: any other temporary file comes back if it was deleted less than a second before the removal, and an old file if less than a minute before.
