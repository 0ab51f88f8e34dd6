# X950. After a choice between two histories, the promoted server's neighbour spliced them

- **Found by** a tester of X912's fix.
- **Showed:** a server came back empty and followed the other site's history. Its own site was then promoted. It kept the losing history, added the winner's later records,
  and counted as in sync. Confirmed files were missing there, unflagged, and for everyone once it became primary.
- **Cause:** both histories began one epoch at one record, so one journal looked like the start of the other. Only the losing site's journals were doubted.
- **Fix:** every journal that ends in an epoch of the conflict is set aside before it follows anyone (`replication.Ambiguous`).
  `twinfs salvage` had the same flaw, and tells such histories apart by what is in them.
- **Cost:** the neighbour fetches the whole namespace too, so writes resume later, and until then the promoted server's is the only database in use.
  Salvage reads such histories twice, and may also offer the neighbour's earlier states of files that have changed since. `Diverged` has a new field.
- **Tests:** `TestX950...` in `internal/testing/sim` and `internal/admin/salvage`.
