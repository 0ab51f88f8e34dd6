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

**Restores and uploads** came later. Four more programs store a canary, take it out of sight, and up to 30 s later bring it back from the trash, a version or a snapshot, or join its upload. Each answer is judged as a `close` is.
`-plant restore-waits-for-nothing` (Y28) failed 3 of 6 seeds of `sole-site-drains`. With nothing planted, 24 seeds of `chaos` passed.

**The audit** counts copies on the disks of real processes, in the three stories of `copies.py`. On 0.3.0 all three fail, as Z1 with Y28, Y2 and Y22, and each then loses a file with one store. They pass now.
Its random load still only reads back: searching gigabytes of real disks at each answer would leave it few calls.

**Not judged:** the taking of a snapshot; and the second rule at a site that is only cut off, since the disks do not show which site is in sync.
