# X1240: a restore or a forced promotion revives the credentials that run the grid, if the list lacks them

- **Found by** [X1061](X1061-an-administrators-revocation-is-undone.md)'s fixer; it is what is left of that.
- **Shows:** as [X840](X840-unlisted-revocations-are-undone.md), for `admin/admin`, gateways, guests and nodes. An administrator whose revocation was lost can also order the promotion, and is then spared.
- **Cause:** they are spared, so that the grid runs afterwards and its owner can renew the rest. A stale site cannot know who was revoked in its absence.
- **Fix:** such credentials are revoked only in the folder with `authority.pem`, and listed there in `authority.revocations`. A restore or a forced promotion needs that list, signed by the authority within the hour,
  and applies it in its first record. The server refuses an order from an administrator whom the list revokes. It saves the list before it obeys, and passes it to a neighbour that may take the order over.
- **Not chosen:** refusing all these credentials, which would stop every store. Keeping revocations on the stores, which would not help a site that was cut off. A signature with no time, since any old copy would then pass.
- **Cost:** a restore or a promotion needs `authority.pem`, as the renewals after it already did, and clocks within an hour. So does revoking an administrator.
- **Left:** the list is only as new as the authority's folder, so one that is put back from an old copy forgets. Revocations that release 0.2.0 made in another folder must be made again.
- **Tests:** `TestX1240...` in `test` and `revocations`.
- **Attacked:** one or both metadata servers were killed as the promotion's membership was proposed, in three runs. The revocation held in each. The need for the authority was a fault: [X1704](X1704-no-recovery-without-the-authority.md).
