# 550. Immutable trees

## The problem

[490](490-the-kernel-keeps-snapshots.md) lets the kernel keep a snapshot. But a snapshot has another path, which breaks a conda environment, and only a project's owner can take one.

## What was chosen

A *freeze* is a snapshot of one tree, with a mark on its top. Four things differ from the sketch in 490.

**Only mounts enter the snapshot.** A look-up of the top answers with the present inode, and adds a handle in the snapshot. Had it answered with the snapshot's top, every command about quotas,
versions and snapshots would have needed a way back out. Only the kernel needs a tree that stays true after a thaw.

**A freeze is the only snapshot of a project that has no files.** So images, sweeps, expiry, `fsck` and backups needed no new code. A hidden snapshot of the real project would have kept all that
project's deleted files for as long as the tree stayed frozen, and there may be no project.

**A change finds the mark by a climb.** 490 wanted no climb. The other way is to mark every directory, which writes a key for each at `on` and again at `off`.
A directory that leaves a thawed tree takes the tree's marks with it. The refusal goes by the keys that a change wrote, as recalls do.
The inode of a file with several names cannot tell which was used, so it is refused by all of them.

**The check comes first, and blocks nothing.** `on` must find others' files, open writers, holds and delegations. Refusing changes during that walk would have failed
writers' saves for the sake of an attempt that then failed, and a killed command would have left the tree shut. So any change inside ends the attempt, and the command begins again.
The walk is reads on followers, 16 at once. Their replies add up to a proof that no part was left out (`survey.go`), so a user with her own credential cannot skip it.

The walk also learns whether anyone may read everything. Only then does a mount of the tree itself refuse `OPEN` and `OPENDIR` with `ENOSYS`.
The study refused `GETXATTR` too, but that would hide the stale flag. `ENOTSUP` for the labels and ACLs that `ls` wants has the same effect, since `ls` remembers that for the device.

A thawed tree's answers are not flagged in the protocol, as those are neither cached nor lent. The attribute says so, and the mount asks when a program wants the flag.

## Figures

*[Entry 642](642-reading-cell-by-cell.md) has later ones.*

`test/caching/measure.py immutable` has an ordinary user read another's copy of numpy 1.24, at a centre 9 ms away, three names below the mount. These are warm medians of five rounds, as multiples of a local tmpfs, with the aims in parentheses.
The four cores were shared with other tests, and were over 95% busy. An earlier run under heavier load gave lower multiples, since the local times rose too.

| | local | live | own mount | bind | full path |
|---|--:|--:|--:|--:|--:|
| `import numpy` | 94 ms | 4.0 | 1.27 (1.1) | 1.56 (1.2) | 2.6 (2.1) |
| `ls -lR` | 16 ms | 117 | 0.8 (1.5) | 12 (10) | 58 (50) |
| open, read and close | 5.5 µs | 93 | 1.1 (2) | 14 (10) | 48 (37) |
| 64 MiB by 4 KiB | 22 ms | 25 | 0.9 (1.3) | 0.9 (1.3) | 1.0 (1.3) |

`measure.py large`, on the same cores, froze 300,000 files in 0.55 and 0.32 s, and thawed them in 0.08 s. They had just been written, and so were in memory.

## What it costs

- Every change reads one more key. Once the grid has any freeze, a change that has no mould also reads the directories above it, which `targets` then reads again: two more reads and eight allocations at a depth of two (`BenchmarkRemove`).
- `on`, like `off`, is a rename to the kernel. A tree has other inode numbers while it is frozen.

## Checks

The model of snapshots now also freezes and thaws, among renames, links, projects and restores. It compares each freeze's snapshot with a copy, and the present with that while it is frozen.
It catches saves, renames or adoption that do not look for freezes. The simulation freezes a tree under its faults, and finds `frozen-tree-takes-changes` in two seeds of two.

A first test of open writers froze the tree under one. The test's own fork had closed the file, and so saved it.

Not run: an older kernel, S3, and `test/freshness` or the differential tests on a frozen tree. WebDAV and a site that is cut off were tried only by hand.

## What is left

- Names are lent for 5 s even on a mount of its own, so a program that pauses pays one look-up for each name again.
- A borrower who stays refused stops the lending for as long as the kernel has the tree's nodes. On a mount of its own that is until it is mounted again.
- A bind mount that nobody uses does not count as reading ([551](551-the-day-of-last-reading.md)).
- A restore of a project fails at the first frozen directory that it would change. It could leave that, and go on.
- Nothing is lent in live trees. The chained terms of the study were not attempted.
