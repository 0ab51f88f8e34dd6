# KJ25. `user add --uid` can give the number of a group that 0.2.0 removed

- **Found by** a review of what the journal admits.
- **Shows** (read). As [X1620](X1620-a-removed-groups-number.md), if that number is below 1,000,000 and the operator asks for it as a uid.
- **Cause.** 0.2.0 kept no record of the group. To give every such user a new gid would take imported files, which `--uid` exists to claim, from their group.
- **Fix,** as X3626. If more files have that gid than that uid, some are others', and the grid chooses the group's number.
- **Test.** `TestX3626...`.
- **Still open:** [X3764](X3764-a-removed-group-that-no-count-shows.md).
