# X1341. On a mount's path, an absolute symbolic link was followed from the grid's root

- **Found by** a tester of the operator's commands.
- **Showed:** after `ln -s $PWD/runs/7 latest`, `trash list latest/out` was empty. With `tmp -> /tmp`, `versions discard tmp` discarded the versions below the grid's `/tmp`.
- **Cause:** `agent.Locate` stopped at the mount, and left the links below it to the client.
- **Fix:** `agent.FollowLinks` follows them on the machine, and refuses one that leads off the mounts. Each command says whether it follows the last name.
  A rollback refuses a link that leads to a directory only on the grid.
- **Cost:** `trash`, `versions` and `quota` look up each name of such a path on the mount, so it must answer and let the user in. `twinfs:PATH` needs neither.
- **Test:** `TestX1341...` in `test`.
