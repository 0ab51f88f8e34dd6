# X740. A promotion deletes the contents of files from a rejoin that backups have undone

- **Found by** [X581](X581-promotion-after-a-forgotten-rejoin.md)'s fixer, by reading.
- **Showed:** as X581, but the neighbour and the witness are put back on backups from before the rejoin. Only the lost site is told to keep its orphans, so the promoted site's stores
  may delete their copies of what was saved since. When the lost site came back in one run, the grid also stopped with two histories.
- **Cause:** every voter that is left has a whole disk, and believes that the site was never in sync again.
- **Fix:** no voter can tell, so every promotion keeps both sites' orphans. That replaces the guesses of M4, X528 and X581, and the membership's unreleased `forced_unsure`.
- **The two histories** are meant. The lost site has memberships that the voters never knew, just as if it had gone on after the promotion, which nobody has given up.
  Both journals are kept, and a second promotion chooses.
- **Tests:** `TestX740...`, in `test` and `internal/testing/sim`.
- **Cost:** after every promotion, the promoted site frees no space until it is released too, and its stores' inventories are compared again.
