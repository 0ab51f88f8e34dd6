# 732. Polling through an import

## The problem

[642](642-reading-cell-by-cell.md) missed three aims for immutable trees, all for importing numpy. It blamed the wakings that each request needs, and guessed that polling through Python's work would meet the aims. That had not been tried.

## The requests

| | now | can any go? |
|---|---|---|
| own mount | none that the mount counts. It does not count `IOCTL`, of which 642 traced 81 | No. The kernel sends each `isatty` on. |
| bind | 199 more: the files' and directories' opens, and their releases | Not while the mount has live files, since opens can be refused only for all. |
| full path | 1,464 more again: look-ups of the three names above the tree | Only by lending live names, as [`--kernel-cache`](731-no-loans-where-the-kernel-can-sleep.md) does. |

## Figures

[The patch](patches/732-polling-through-an-import.patch) has a mount poll for 5 ms after a reply, and not for 150 µs. The places are 642's, and both builds took turns with a local tmpfs, on four cores of a busy machine.
Each figure is the median of nine warm imports, as a multiple of the local one's 128 to 140 ms.

| | aim | as it is | with the patch | the mount's processor time, ms: as it is | with the patch |
|---|--:|--:|--:|--:|--:|
| own mount | 1.1 | 1.39; 1.18; 1.03 | 1.03; 1.06; 1.05 | 17 to 26 | 78 to 82 |
| bind | 1.2 | 1.49; 1.32; 1.16 | 1.29; 1.16; 1.00 | 28 to 37 | 83 to 109 |
| full path | 2.1 | 2.32; 2.54; 2.04 | 2.18; 1.98; 1.89 | 152 to 209 | 209 to 277 |

So the guess was right: **what stands in the way is the waking of the mount.** With the patch the middle run meets each aim. Without it, only the best of the three runs does.

## The choice

The patch is left out, and the three aims stay missed. It saves about 20 ms of an import, and spends about 60 ms of another core on that. At a centre the jobs want those cores.
And any program that makes a call every few milliseconds would then keep a core busy for as long as it ran. Its effect on saves was not measured, and [polling has slowed callers before](304-polling-kept-the-mount-from-its-caller.md).
