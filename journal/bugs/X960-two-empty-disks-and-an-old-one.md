# X960. Two empty disks and an old one let a stale site take over

- **Found by** a tester of X912's fix.
- **Showed:** a site went on alone. Of its servers and the witness, two then started empty, and the third on a disk from before the sites parted.
  The stale site elected a primary, answered unflagged, and had the newer files deleted as orphans. Any other mix of empty and old disks did the same.
- **Cause:** to the voters this looks like a site's loss and a restart. The stores knew only the epoch and their incarnation, and neither had changed.
- **Fix:** each store remembers the last membership that a primary told it of (a `Milestone`), and asks for it as soon as the mode changes.
  - A primary whose history lacks that one deletes nothing at the store's site until `twinfs node release` (`membership.Misses`). It orders no deletion from a store that it has not heard.
  - Voters that have only one another's word, while a disk is empty, ask the stores before they catch up (`Voter.storesObject`). If those know more, writes need `twinfs promote`.
- **Left:** [X1000](X1000-old-disks-with-the-stores-away.md) and [X1001](X1001-no-store-heard-of-the-parting.md).
- **Cost:** a small file on each store, written when the membership changes. After restarts together with an empty disk, writes resume up to 2 s later if a store hangs.
  A store that lies can then hold them up until it is stopped and the servers restarted. Three messages have a new field.
  If the witness is the empty one and a sole site's servers have restarted, writes wait until they can reach the other site's.
- **Tests:** `TestX960...` in `test`, `internal/testing/sim`, `internal/cluster/membership` and `internal/store`.
