# X1061: a restore or a forced promotion revives an administrator's credential that the list lacks (open)

- **Found by** [X840](X840-unlisted-revocations-are-undone.md)'s fixer; it is what is left of that.
- **Shows:** as X840, for administrators, gateways, guests and nodes.
- **Cause:** they are spared, since they are needed to run the grid and to issue new credentials.
- **Left to try:** refusing theirs too, unless the authority has signed it since, and having both commands issue new ones. Or having the stores keep revocations. Neither has been built.
- **Test:** `TestX1061...`, expected to fail.
