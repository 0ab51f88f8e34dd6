# 485. One owner for the kernel's cache

## The problem

Caching in the kernel was built and undone four times ([92](092-kernel-caches.md), 176, 205, 286). Each try had to find every place that touched the kernel's sizes, pages and rights.
A count found 161 such lines in 28 files. All of that state was in fields that any file of the mount could reach, and flags for opens were set in four places.

## What was chosen

Package `mount/kernelcache` has the state, unexported. The mount tells it of events through an `Inode`: `LookedUp`, `Described`, `Opened`, `Read`, `BeginWrite`, `Truncate`, `Allocate`, `Saved`, `Release` and so on.
Only it sends corrections. `Kind.Terms` gives every time-out and flag, and `Negotiate` what the mount asks of the kernel at the start.

| | before | after |
|---|--:|--:|
| lines of `mount` that match `inKernel(`, `.cache.X`, `pages.Load()` or `fs.kernel.` | 161, in 28 files | 43, in 18 |
| lines of `mount` that call the new package in any way | | 74 |
| lines of `mount` itself | 8,633 | 6,748 |
| lines of `kernelcache` | | 2,350 |

The aim was under 40, and it was missed. `Inode` still has 46 exported methods, some of them for `pagecache`. The code grew by about 550 lines, for the boundary and its comments.

Two other ways were considered, and not built. Renaming methods within one package would enforce nothing. An interface for open files would cost a call for each flag, so `kernelcache.File` is embedded in the mount's `openFile`, and there is one set of opens for a node.

## Whether behaviour changed

Seed 7 of the whole-grid simulation gave the same trace before and after, byte for byte: 2,005 lines and 15,840 calls. The mount's transcripts passed with their answers unedited, and so did `test/freshness` in its long form.

A few steps changed places, with no wait between them. A file now joins the mount's set of writable files just before it joins its node's, and leaves it just after. `test/posix` and `test/differential` passed in their short forms, on top of entries 486 to 490.
Their long forms were begun on a machine with a load of over 200, and stopped unfinished after 21 minutes.

On top of those entries, the long forms of `test/posix`, `test/writebehind`, `test/freshness` and `test/leases` later passed. So did 120 of the 600 long cases of `test/differential`, which were all that were run, and twelve seeds of the simulation.
One new test in `test/caching` failed once under load. It allowed no request at all in a round, though reading its metrics could outlast the mount's lease. It now allows five, where an uncached round makes over a hundred.

## Where reading at a local disk's speed stands

**Done:** this entry, [snapshots in the mount's cache](486-snapshots-in-the-mounts-cache.md), [callbacks by name](487-callbacks-by-name.md), [huge directories](488-a-directory-by-the-page.md),
[sets larger than the cache](489-guesses-that-are-evicted-unread.md), and [loans of snapshots to the kernel](490-the-kernel-keeps-snapshots.md). The first two of those five need protocol 8.

**Not done:**

- `twinfs immutable`, and a mount of one frozen tree. Entry 490 says what they need.
- Any lending in live trees.
- Where the kernel checks permissions, a `stat` still costs a round trip for each busy directory on its path (487).
- Emptying the kernel's cache at a revocation or a deletion. [Entry 571](571-breaking-reads-and-small-saves.md) has since added that.
- Not run: an older kernel, the race detector, a directory of a million names, a grid that is halfway through an upgrade, and the main job at full size.

**Next:** run those, and all of `.ci/run`. Then build `twinfs immutable` on `kernelcache.Loan`.
