# KJ25. `user add --uid` can give the number of a group that 0.2.0 removed

- **Found by** a review of what the journal admits.
- **Shows** (read). As [X1620](X1620-a-removed-groups-number.md), if that number is below 1,000,000 and the operator asks for it as a uid.
- **Why it stands.** 0.2.0 kept no record of the group. Only its files have the number, and they look like the imported files that `--uid` exists to claim.
  To give every such user a new gid would take those from their owners. `--group` names another group.
- **Test.** It is open as X3626: `TestX3626...` is expected to fail.
