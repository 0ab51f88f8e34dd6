# X740. A promotion deletes the contents of files from a rejoin that backups have undone (open)

- **Found by** [X581](X581-promotion-after-a-forgotten-rejoin.md)'s fixer, by reading.
- **Shows:** as X581, but the neighbour and the witness are put back on backups from before the rejoin. Only the lost site is told to keep its orphans, so the promoted site's stores
  may delete their copies of what was saved since. When the lost site came back in one run, the grid also stopped with two histories.
- **Cause:** every voter that is left has a whole disk, and believes that the site was never in sync again.
- **Why it stays:** no voter can tell. Keeping both sites' orphans after every promotion would close it, at the cost of a second `node release` each time. That was not tried.
- **Test:** `TestX740...`, expected to fail. It checks that the orphans are not protected, and does not wait for their deletion. It passes if the two disks are empty instead.
