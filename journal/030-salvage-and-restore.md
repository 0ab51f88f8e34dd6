# 30. What salvage compares, and why a restore starts a new history

*2027-01-04.*

**Salvage.** A forced promotion makes a stale site primary, so the two sites' histories diverge, and the losing site's is
given up. `twinfs salvage` must find the files that only the lost history has. Comparing the whole diverged namespace with the
grid's would list every file that the grid has changed or deleted since, and would cost a scan. The diverged database already
knows which keys it changed while the other site was away: that is how it would have caught that site up. So salvage visits
only those inodes. Generations cannot tell whether contents differ, since each side may have saved once more; the extents can.

Writing salvage showed a gap, by reading and not by a failure. A server learns that a record is committed a moment after
clients do, and that knowledge is not synced. If such a record was all that the server had beyond the fork, it cut the record
as never committed, and kept nothing to salvage. Now a server at the losing site sets aside any record from before a forced
promotion that it would have cut.

**Later:** a second promotion broke three things. Both histories jumped to the same session numbers, so different files shared
an inode. Only the last losing site was spared deletion and cutting. And the command read one history, and then advised
releasing the stores. The epochs tell how many promotions a journal has missed, so its session numbers now jump once for each.
If it has missed several, both sites keep their copies. Any server sets aside what it would have cut, and the command reads
every history.

Reading that code showed another gap, with even one promotion. The lost history goes on deleting dead copies at its own site,
and the grid still counted on them. So while a site's deletion is stopped, each primary compares its stores' lists with the
index, once.

**Restore.** `twinfs restore` starts a grid again from a backup. Keeping the backup's list of epochs looked natural. But two
journals are taken to agree wherever their epochs do, and four empty servers that are started by mistake set up a new grid
with an epoch 1 of its own. So a restored database claims that all its records are of one new epoch, and anything else is seen
to have diverged.

That epoch must be above any that a store has seen, and no server that knows the highest may be left. Adding a fixed number to
the backup's epoch fails when the same backup is restored twice, so the new epoch is the time in seconds if that is higher. A
wrong clock can make stores refuse commands; it cannot lose data.
