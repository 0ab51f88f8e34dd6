# 435. The core, under ordinary users

An independent check of 69e94d9c, on real processes, with one run of 1d0ccf73. The records showed no lost file and no wrong contents. They led to [X4211](bugs/X4211-a-dead-mount-keeps-a-closed-file-in-a-quota.md).
Reading the gate for confirmations led to two losses, [X4210](bugs/X4210-a-repeated-rollback-vouches-for-nothing.md) and [X4212](bugs/X4212-a-repeated-restore-of-a-version-vouches-for-nothing.md).

## The method

The load and its checker were written afresh, and are not in the repository. Up to 37 processes of three ordinary users worked through six mounts and the command. One mount wrote behind, and one was at a centre.
They raced to replace files, append, lock, take names and move directories. They edited files from one mount after another, kept files open through faults, filled a quota, and tried what they had no right to.
They synced trees, took snapshots, restored and rolled back; in three runs some of those commands were interrupted first. The last kinds of client were added after the first runs.

Every call was recorded, and judged afterwards. An error or a flag counts as a breach in a fault through which the grid is to go on. In other faults, only wrong answers do.
A run ends by reading from each site alone, through a new mount, and with `fsck --verify`. Up to five grids shared four cores. A record was falsified in ten ways, and the checker noticed each.

| faults | runs | episodes | calls |
|---|--:|--:|--:|
| a mixture: servers, sites, cuts, bad, full, old and empty disks, everything at once, and a site and then a store | 5 | 69 | 100,975 |
| overlapping faults, everything killed or paused, and the sites in turn | 3 | 27 | 33,850 |
| a site and then a store, lost disks, and switchovers | 1 | 15 | 17,700 |
| failovers and cuts, under commands and renames | 1 | 17 | 8,007 |
| a site dead for 11 minutes; the link cut for 11 minutes | 2 | 2 | 23,375 |

That is 183,907 calls, of which 25,664 read back from one site. The checker objected five times:

- Four times, in two runs, a quota still counted deleted files. That led to X4211, though those runs were not traced to it. The checker now prints that count, and does not judge it.
- Once it took a refused question about the flag for a flag. That was its own mistake.

It also now allows the `EIO` by which a later `fsync` reports dropped bytes. The audit of 0.3.0 made another 22,378 calls. Its one objection was to a flagged `ENOENT` for a project that was made during the cut, which is right.

Outside the records, 25 awkward uses of `cp`, `sync`, `mv`, `rm` and snapshots did no harm. During a catch-up, 17 kinds of `close`, `fsync` and shortening all waited for the missing copy. A `truncate` to the same size did not.

## The promises

The numbers are those of [421](421-the-core-against-each-promise.md). Most rows make several claims, of which only some were tried.

| rows | what |
|---|---|
| 1-12, 15, 16, 18-21, 23-27, 30, 31, 34 | saves, freshness, one writer and flags |
| 40-46, 48, 50, 51, 53, 55, 57, 160 | faults and repair; no pause was timed |
| 64, 65, 72-76, 79, 82, 85, 88 | mounts |
| 94, 96-98, 121-123, 126, 130, 132, 133, 136-139, 142, 144 | commands, quotas, the trash, versions, snapshots and modes |
| **not checked** | the gateways, tokens, the operator's procedures, and all that are not above |

A kill is no power cut. Not tried: whether `cp` or `sync`, run again after an unknown outcome, vouches for a file that it finds in place; rot under load; and quotas of users and groups.
