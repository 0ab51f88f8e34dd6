# X912. Three empty voters let a stale site take over, and its stores deleted confirmed files

- **Found by** a tester of the operator's tools.
- **Showed:** a sole site's two servers and the witness were started on empty disks. The other site took writes with no promotion, gave old answers unflagged, and deleted the newer files' copies.
  With one old disk left of five, epochs and generations were used twice too.
- **Cause:** a voter that had heard from all four others took itself to have caught up, though a majority knew nothing.
- **Fix:** while three have empty disks, none catches up, unless the grid has just been made or restored (`Voter.forgotten`). An order to promote excuses them for that promotion alone.
- **Cost:** after three voters lose their disks at once, writes need `twinfs promote`, even if the other two have every change.
- **Test:** `TestX912...` in `internal/testing/sim`.
