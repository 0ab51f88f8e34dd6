# X1240: a restore or a forced promotion revives the credentials that run the grid, if the list lacks them (open)

- **Found by** [X1061](X1061-an-administrators-revocation-is-undone.md)'s fixer; it is what is left of that.
- **Shows:** as [X840](X840-unlisted-revocations-are-undone.md), for `admin/admin`, gateways, guests and nodes. An administrator whose revocation was lost can also order the promotion, and is then spared.
- **Cause:** they are spared, so that the grid runs afterwards and its owner can renew the rest. A stale site cannot know who was revoked in its absence.
- **Left to try:** refusing these too. Every store, gateway and mount of `twinfs up` would then stop until it had a new file. Or having the stores keep revocations, which would help a restore but not a site that was cut off. Neither has been built.
- **Test:** `TestX1240...`, expected to fail.
