# Confirmations, judged from the disks

The whole-grid simulation missed [Z1, Y2 and Y22](330-one-count-of-copies.md). Its canaries were closed as soon as they were written, a copy on a dead machine counted, and reading back after the faults finds a file that rested on one disk.

**What it checks now,** by searching the synced bytes of every disk:

- At each `close` and `fsync` of a canary, every piece is on two machines. They must be up, unless a fault began or ended in the last 8 s, or something is slow.
- What is confirmed while a site's metadata servers are down stays on two stores, until that site has run again and has all of it. A drained store does not count.

Four programs keep canaries open for up to 30 s after their last write. Two new faults each end with one more store's loss: `sole-site-drains`, and `site-returns-briefly`, whose site comes back with no room.

| code | fault, after three of `none` | seeds that failed |
|---|---|--:|
| 0.3.0 | both | 4 of 6, as Z1 |
| `-plant close-counts-absent-site` (Z1) | `sole-site-drains` | 1 of 6 |
| `-plant drain-counts-absent-site` (Y2) | `sole-site-drains` | 2 of 4 |
| `-plant second-copy-goes-early` (Y22) | `site-returns-briefly` | 2 of 4 |

With nothing planted it found [X3302](bugs/X3302-drain-in-an-outage-never-ends.md). After that fix, 28 seeds of both faults passed.

**What caught nothing.**

- Canaries small enough to go inline, with the fault at the start of the run. Their bytes stay in the journals, which then pass for two copies. The open ones are now padded.
- Looking for Y2 on the disks alone. It was caught only once the fault waited for the grid to call the store empty, and the judge then left that store out. The planted bug was corrected at the same time, so which of the two was needed is not known.
- Taking only Z1's first fix out. The primary's gate covers a close after a background save too.

**Not judged:** restores, snapshots and completed uploads; and the second rule at a site that is only cut off, since the disks do not show which site is in sync.
