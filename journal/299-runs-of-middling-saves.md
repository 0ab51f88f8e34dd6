# 299. Runs of middling saves meet two goals, and are not in the release

*2027-01-08.*

**Problem.** Beside the primary, 256 KiB took 2.9 round trips and 2 MiB 3.8. CephFS takes 1.9 and 3.1.

**The far site's way cannot serve there.** A save is numbered only once the primary knows that both sites have its bytes, and its record must then cross the link.
From the far site the bytes travel towards the primary, and the record towards the client: two crossings. Beside the primary both travel away, and each needs an answer: four.

| way | outcome |
|---|---|
| Send the receipts to the primary, or hear of the commit from a far server. | Still four crossings. |
| Send the save by way of the far site. | It comes back with the receipt, to be numbered. Four. |
| [Staging](096-staged-saves.md). | Two crossings at every size. But reads, failovers, backups and quotas must all cope with a save in doubt. Not built. |
| 2 MiB in the journal. | Two crossings, but each record goes to two far servers, and every other commit waits behind it: 3.4 ms at 10 Gb/s. Not built. |
| **Up to 256 KiB in the journal, [for runs of saves](261-middling-saves-in-the-journal.md).** | Built, as [a patch](patches/299-runs-of-middling-saves.patch). |

A run begins at a mount's eighth save in a row of 64 to 256 KiB, each within 100 ms of the last and overlapping no other. So a lone save still takes two trips, and so do many writers on one mount.

**Measured** by itself, on a quiet machine of 32 cores with the emulated link, in three alternating runs. One writer's median trips:

| 256 KiB | as released | with the patch | goal |
|---|---|---|--:|
| primary's site | 3.36, 2.86, 2.75 | **1.67, 1.64, 1.77** | 1.7 |
| other site, whose path has not changed | 1.83, 1.76, 1.68 | 1.81, 1.70, 1.83 | 1.6 |
| centre | 2.86, 2.83, 2.74 | **2.17, 2.14, 2.26** | 2.6 |

Small files and 2 MiB did not move. In one run on a busy machine, 70 kB, 131 kB and 300 kB took 1.9, 2.2 and 3.8 beside the primary. So the step moves to 256 KiB.

**What entry 261 had missed.** A layout's first page held 128 KiB inline, which is half of such a file. A reader would have asked for the rest later, and could have had it from a newer save.
The patch's first page holds 256 KiB. That change came after the timings.

**Why it is not in the release.** `TestMounts/contents_are_kept` failed: it found 55 cached blobs for 40 files, since a file over 128 KiB stays two blobs.
Whether a run forms depends on timing, so other tests could fail now and then, and there was no time left to run them all. The patch gives that test smaller files; that, and its change to the probe below, have not been run.
Nor have grids with 0.2.0, the differential tests or the audit.

**The patch's costs.**
- A file over 128 KiB is two blobs on the stores.
- Those bytes are written six times and cross the link three times. The primary withdraws its invitation when they pass an eighth of the link's rate, or a third of `inline_rate`.
- Until it is destaged, a moment later, such a file is not cached on disk, and `twinfs warm` passes over it. Two tests of the cache must wait for destaging.
- Meanwhile the reply to an open can be twice the 128 KiB that a server charges for a read.
- The probe that times pauses is meant to need the stores, and would have made runs. In the patch it writes after a hole, as only bytes from a file's start join a run.
- A close in the first moment of a cut gets `EIO` where it got `EROFS`, as small ones do.

**The simulation** seldom makes a run. [A workload that does](patches/299-simulated-runs.patch) was run apart, since it would change what every fixed seed does. Twelve seeds passed, with 442 saves of two inline blobs.

## 2 MiB beside the primary stays at 3.7

The goal of 2.9 leaves 8 ms beyond four crossings. One save of 35 ms, traced on four busy cores:

| beyond the link's 18 ms | ms |
|---|--:|
| the program makes and writes its bytes | 5.2 |
| the rest passes through the mount, the near store and the link, into the far store | 5.8 |
| the far store syncs the file, its folder and its log | 2.8 |
| the receipt's way back, and the commit | 3.4 |

[Earlier write-back and more processors](300-floors-under-one-writer.md) gained nothing there. Only staging would meet the goal.
