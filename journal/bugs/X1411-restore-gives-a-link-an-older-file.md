# X1411. `trash restore` gave a hard-linked name an older file

- **Found by** a tester of the operator's commands.
- **Showed:** `config` was replaced, and the new file got a second name. After `rm -r` and `trash restore`, `config` was the old file, and the command succeeded.
- **Cause:** the trash has a file under its last name only, so the older file passed for the last to be deleted.
- **Fix:** the removal of a link is recorded if the name has a past, with only a trash too. The listing marks the older file, and `Restore` leaves it, says so and fails. `--inode` still restores it.
- **Cost:** a former entry for such a removal, a short scan for each removal of a link in a project with a trash, and one for each file listed. The link itself is not made again.
- **Limit:** so that no removal is refused, a project with only a trash recorded none once former entries took half of a limit on files. That was [X1471](X1471-a-links-removal-in-a-half-full-history.md).
- **Test:** `TestX1411...` in `test`.
