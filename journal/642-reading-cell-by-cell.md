# 642. Reading, cell by cell

## Figures

`test/caching/measure.py immutable` has an ordinary user read another's copy of numpy 1.24, at a centre 9 ms away, three names below the mount. These are warm medians of five rounds, as multiples of a local tmpfs,
with the aims in parentheses. The four cores ran nothing else, but the rest of the machine was busy. Misses are in bold.

| | local | own mount | bind | full path | live | live, `--kernel-cache` |
|---|--:|--:|--:|--:|--:|--:|
| `import numpy` | 99 ms | **1.19** (1.1) | **1.47** (1.2) | **2.53** (2.1) | 3.5 | **2.6** (1.7) |
| `ls -lR` | 15 ms | 0.8 (1.5) | 6.4 (10) | 46 (50) | 111 | **58** (15) |
| open, read and close | 4.9 µs | 1.5 (2) | 8.6 (10) | 34 (37) | 96 | **61** (50) |
| 64 MiB by 4 KiB | 21 ms | 0.7 (1.3) | 0.8 (1.3) | 0.9 (1.3) | 21 | **22** (2) |

**Nine of the twelve cells for immutable trees are met, where [550](550-immutable-trees.md) had five. No code made that difference.** 550's cores were shared with other tests. And its mounts stood in for a centre's with the
administrator's credential, with which a quarter of the mount's work was reading callers' groups from `/proc`. They now have a centre's. The two causes were not measured apart.

Three runs of the import on an idle machine gave 1.07 to 1.14, 1.13 to 1.43 and 2.25 to 2.80, and 2.9 to 3.4 for the last column. So the first two aims lie within the noise, and the third does not.

At a centre `--kernel-cache` also turns on the kernel's checks, and the root is not lent. So a short path gains little: the full path of a frozen tree took 2.3, 54 and 42 times a local disk's time with it.
With the administrator's credential and those checks, as at a site, the idle machine's live import went from 5.8 to 6.1 times without the option to 2.3 to 2.9 with it.

The last column's aims came from a prototype that also lent files' names, and passed reads through. [640](640-chained-terms.md) and [641](641-replay.md) say why neither is here.

## What stands in the way of the import

| | requests |
|---|---|
| own mount | 81 `IOCTL` |
| bind | those, and 105 opens, each with a release that nobody waits for |
| full path | those, and 1,464 look-ups of the three names above the tree |

- **`IOCTL`** is Python asking whether each file is a terminal. The kernel does not remember a refusal of it.
- **Opens** can be refused only for a whole mount, and this one has live files too.
- **The look-ups** are what shows a thaw at once.

These requests are dear because Python computes between them, so both sides have gone to sleep. We timed an `ioctl` after 500 µs of work, 1,000 times, twice in turn.
A FUSE server in C that does nothing took a mean of 115 and 143 µs, and the mount 156 and 171. Back to back they took 73 to 78, and 38 to 51, since the mount polls.

At 130 µs, the 81 requests alone make the import 1.11 times a local one, and the 186 that are waited for make it 1.24. So on this machine no server that sleeps meets the first two aims. Polling through Python's work might, at the price of a core. That was not tried.

## Linux 6.1

Debian's 6.1.176 was run under emulation, on two cores.

- **A whole grid in the guest was too slow to test.** On one core it did not start within a minute. On two it started, and then most calls failed with `EROFS`.
- **So the grid ran on the host,** and the guest had only mounts and tests. These parts of `TestMounts` ran: posixtest, caches, creating, attributes, closing, locks, withheld, permissions, sharing, and the comparison with a local disk.
  All 149 tests and groups passed, with and without `--kernel-cache`, in about five minutes each. `OpenSymlinkRace` was skipped, as it is unless long tests are asked for.
- A live tree, a frozen one and a mount of that alone gave the right checksums.

Not run there: faults, `test/freshness`, `test/caching`, and the other long tests.
