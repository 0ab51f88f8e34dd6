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
