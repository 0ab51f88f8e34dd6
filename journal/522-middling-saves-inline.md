# 522. Middling saves go inline, where an operator asks

**Problem.** Beside the primary, 256 KiB took 3.0 trips, and CephFS 2.0. The bytes cross, the receipt returns, and only then does the record set out. The goal was 1.7.

## Options

The bytes and the record must cross together. [Entry 96](096-staged-saves.md) shows why the record cannot go ahead of the receipts without a way for a new file to give `EIO`, or for one store to stop every commit. That leaves putting the bytes in the record.

| | |
|---|---|
| Raise the limit on an inline blob | A new stored format, and 0.4.0 cannot page such a layout |
| [261](261-middling-saves-in-the-journal.md): two blobs, after eight such saves within 100 ms of each other | It serves a tight loop, and not a job that computes between its saves |
| **Two blobs, whenever the journal has room to spare and the client's last such save was prompt** | Built, behind `inline_middling` |

- The primary invites them with a limit of their own, which 0.4.0's clients do not read. Their bytes are counted apart. They may take a third of `inline_rate`, and stop at once if small saves pass a thirty-second of it, the link fills, or commits queue.
- Inline bytes hold up a client's other changes, and on a path of 250 kbit/s these would outlast their echo. So the client must have seen such a save take under 100 ms, by any route, in the last minute. Its first goes by the stores.
- A client forgot after half a second what its path had carried, and then sent a file's creation ahead of long contents. One swift long change now gives it room for 10 s.
- The far site keeps to the stores, which are as quick there. So do appends, and saves of several ranges.

## Measured

One writer in its own directory beside the primary, for 3 s, one run each on a quiet machine of 32 cores. The time includes making the bytes.

| 256 KiB | p50; p99, ms | trips | the commit, ms | written to disk for a file |
|---|--:|--:|--:|--:|
| by the stores | 26.7; 33.8 | 2.97 | 11.7 | 0.6 MB |
| inline | 16.1; 28.0 | **1.79** | 13.8 | 2.6 MB |

**That misses the goal by 0.8 ms.** Two of the 16 are the kernel's thirteen requests and the program. On four cores, with the grid's data in memory and the bytes made beforehand, it was met:

| median trips, twice in turn | by the stores | inline |
|---|--:|--:|
| beside the primary | 3.06, 2.55 | **1.47, 1.52** |
| ... with a pause of 0.6 s before each | 3.09, 2.70 | 1.89, 2.09 |
| at a centre | 2.86, 2.53 | 2.39, 2.04 |
| ... with that pause | 3.17, 2.85 | 3.12, 2.97 |

A centre that pauses gains nothing. Its small files [take three trips too](452-what-users-meet.md), so the cause is probably not the bytes.

## Why it is off

- Such a file cannot be cached until it is destaged, so `twinfs warm` passes over one that has just been saved. Tests that save 200 kB so as to have it on the stores would fail whenever the machine was quiet. They have not been found and changed.
- The disks take four times as much for it, counting the zeros in a new journal's segments.

To make it the default, give such tests `--set inline_middling=false`, and run all of `.ci/run`.
