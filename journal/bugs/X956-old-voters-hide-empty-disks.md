# X956. Voters of release 0.1.0 let three empty disks go on

- **Found by** X955's fixer, by reading.
- **Showed:** what was left of [X955](X955-an-old-witness-hid-a-third-empty-disk.md). A stale site that was cut off, and had not restarted, could elect a primary with an empty witness of that release.
  An empty server of that release hid its disk as the witness did.
- **Cause:** such a voter catches up by its own rule, and then votes. Only voters that were recovering doubted it, and only if it was the witness.
- **Fix:** a server of that release counts as empty until its journal is whole (`Voter.mayHideBlank`). While there is no primary and that makes three,
  a voter that ran on neither stands nor votes, but for a promotion (`Voter.needsOrder`).
- **Left:** [X1004](X1004-three-voters-of-the-last-release.md). A stale server that runs 0.1.0 itself can still be elected by two more voters that do. No voter of this release has a part in that.
- **Cost:** while such voters are there, a site that has every change also waits for `twinfs promote` if it loses its primary before the other's two empty servers are filled. Stopping those again does not end the wait, but upgrading the witness does. `twinfs status` [says so](X1241-status-beside-doubted-voters.md). Gossip has a new field.
- **Tests:** `TestX956...` in `internal/cluster/membership`. They give one voter the gossip of that release; it was not run against its binary.
- **Since:** protocol 4 is no longer spoken, so this guard and its tests have been deleted.
