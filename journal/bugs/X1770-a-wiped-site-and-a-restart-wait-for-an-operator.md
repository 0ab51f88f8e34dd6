# X1770. The simulation expected a wiped site to vouch for restarted voters

- **Found by** new seeds of the whole-grid simulation: 179941661588626 at 2a5fbabd, and two of about 55 at 28bdd590.
- **Showed:** `disaster` wiped a site that was still in sync, and a third voter restarted. The grid stayed read-only, and the status named the empty stores.
- **Cause:** the fault's expectation was older than [the stores' memory](../135-the-stores-remember.md). By its second rule an empty store does not count, so the wait is right. Release 0.2.0 went on.
- **Why it must wait:** no disk that is left can tell this from a history in which the wiped site had gone on, with the vote of the voter that has restarted, whose disk is now old. The other site would then serve its stale state as current.
- **Not taken:** letting a witness that never restarted stand in for the wiped site. It knows every single-site membership, but not every two-site one, and those may be recorded at the wiped site alone.
  Each would first have to be recorded at both sites, or be known to the witness. That would spare the operator only when the witness had run throughout.
- **Fix:** in the test. `disaster` promotes the other site if, ten seconds after the faults, three voters have yet to catch up, both sites are in sync, and half of the lost site's stores have no milestone on their raw disks.
  The status must name such a store, and nothing may be lost. After anything less the grid must recover by itself, as before.
- **Test:** `TestX1770...` in `internal/testing/sim`.
