# 170. Benchmarks up to release 0.2.0

*2027-01-08.* This was `docs/benchmarks.md` at 8ccd8fbc. It is kept for its past runs, misses and methods.

**These figures are older than [the fixes since release 0.1.0](173-what-the-fixes-of-0.2.0-cost.md).** Above all, reads no longer use the kernel's page cache, so those for reading a large file again no longer hold.

This page says how fast twinfs is, and which of its goals it misses. [The results](results/summary.md) have every figure, with earlier builds
beside it, and a data file with each run. To measure them all again, as root on an idle machine:

    go run ./cmd/twinfs-test figures        # or name some experiments; --help lists them

That writes the data, tables and plots to `twinfs-figures/`. With `--out docs/results` it adds to the published ones.
The experiments that need only mounts also run on any that they are given, whether of another file system or of a grid that spans machines:

    go run ./cmd/twinfs-test figures --build 'CephFS 16.2' --primary-site /ceph/a --other-site /ceph/b --centre /ceph/c --fsync

Each experiment runs on a new grid on one 32-core virtual machine (AMD EPYC), with a round trip of 9 ms between the sites. TLS is on, every sync
is real, and all nodes share one disk. Files are read back and checked through another mount. A *centre* is a computing centre that is 9 ms from both sites.
*Small files* have the sizes found in a large scratch file system, up to 64 KiB.

Figures are the median of three runs, with the range in brackets. **Misses are in bold.** Each section names the commit that it measured.
Most runs last only seconds, and [a busy host](101-earlier-benchmarks.md#on-a-busy-host) makes the slowest calls far slower. [scale.md](171-runs-at-scale-up-to-0.2.0.md) has separate machines and larger grids.

## What the fixes cost

Commit c11a75ca beside 0f0cbb5, alternately, three times each, on an idle machine of 32 cores, through the mounts of `twinfs up --mounts 3`. The saves were made and read back
by a load generator that is not in this repository, and the last two rows are by `dd`.

| | 0f0cbb5 | c11a75ca |
|---|--:|--:|
| 512 writers at both sites, small files in their own directories, files a second | 14,865 (12,127 to 16,002) | 15,024 (14,396 to 15,130) |
| ... p99 from open to close, ms | 61 (60 to 100) | 62 (60 to 63) |
| one writer of small files, median ms | 11.5 (11.4 to 11.9) | 11.2 (11.2 to 11.8) |
| 16 writers of 64 MiB files, MB/s | 1,203 (947 to 1,248) | 1,152 (1,145 to 1,192) |
| reading 256 MiB again, 1 MiB at a time, MB/s | 9,900 (7,100 to 11,000) | **1,400** (1,300 to 1,400) |
| ... 4 KiB at a time | 3,200 (2,600 to 3,200) | **44** (43 to 45) |

The last two are the price of [reading past the kernel's page cache](bugs/L7-the-kernels-size-and-pages.md).

Commit 1f2e0647, with more fixes, was compared in the same way. One writer's median was 11.8 ms against 12.4, and 512 writers saved 13,463 files a second (10,529 to 14,127) against 11,538 (10,865 to 15,233).
Both differences are within the noise.

## The goals for saves

These ran in turn with the earlier builds 3d35acd and e7607eb. The load came from the program from which `twinfs-test bench` was derived, but for the link's and the metadata's figures.

| goal | result | what limits a miss, and what else was tried |
|---|---|---|
| [own directories](#many-writers): 20,000 files a second for 30 s, p99 within 27 ms | **missed:** 13,300 are saved. 27 ms holds at 8,000 | the sequencer, and four syncs on one disk; [staging](096-staged-saves.md), and [a dozen smaller changes](106-the-cost-of-a-save.md) |
| shared directories: 10,000 for a minute, within 27 ms or at worst 36 | **missed:** 105 to 950 ms. 36 holds at 1,000, and 27 at no rate | a sound create is a second commit; [four other ways to create](082-creating-outside-the-lock.md) |
| [one writer](#one-writer), up to 64 KiB: 1.4 round trips from a site, 2.5 from a centre | met | |
| ... 256 KiB: 1.7 round trips | met at the other site; **missed** at the primary's (2.7) and at a centre (4.8) | the contents cross before the record; staging gave 1.8 and 2.8 |
| ... `mkdir`, `rename` and `unlink`: 1.3; an append with `fsync`: 2.5 | met | |
| for a file, 0.8 ms of processor | **missed:** 1.44 | 0.81 is in the four metadata servers, which each take every byte, and 0.51 in the mounts; staging cost more |
| ... 2.6 times its size on disk, and 1.25 on the link | **missed:** 7.1 and 3.6 | contents in the journal; staging meets both, but saves fewer files a second |
| sixteen machines: 50,000 files a second | **missed:** 20,400 | the sequencer's 50 µs a file; staging gave 18,300 |
| ... at 20,000, a p99 within 1.5 times a bare message's | **missed:** 271 ms against 14 | that rate is the grid's limit. At 10,000 it is 52 against 16, and the slowest saves mostly wait for the other metadata servers |
| [a large file](#reading): written at 80% of the disk's rate, read at 1.5 GB/s | met | |
| [a site dies](#a-site-dies-under-load): nothing lost or failed, a pause within 2.5 s | met at 10,000 a second, since 20,000 cannot be carried | |
| ... p99 back within 10 s | met if the primary's site dies. If the other does, **its mounts stay 1 to 10 ms slower** | all their calls then cross the link |
| [storm](#the-link), no worse than 3d35acd | **missed narrowly:** the bystander's p99 is 3 to 6 ms longer | probably the first create in each directory, which now commits |
| catch-up, likewise | small files are copied 11% faster; **live saves' p99 is 59 ms against 39** | it is 15 ms longer with no catch-up too, probably since creates now commit |
| [metadata](#metadata-and-tools), likewise | **missed:** 11% fewer operations a second | each read now checks for holds and delegations |

[The journal](125-measuring-the-goals-for-saves.md) has the evidence for each cause.

## One writer

![The median time of each kind of call, at each place](results/one-writer.svg)

| median, ms, at ed7fcf8 | goal at a site | primary's site | other site | centre | 3d35acd: primary's / other | e7607eb | CephFS: first / other / centre |
|---|--:|--:|--:|--:|--:|--:|--:|
| save a small file | 12.6 | 11.8 (11.4–12.6) | 11.3 (11.2–12) | 21.4 (20.9–21.6) | 11.9 / 21.5 | 35 / 54 | 16 / 35 / 34 |
| save 64 KiB | 12.6 | 12.5 (11.9–12.6) | 12.2 (11.7–**12.7**) | 21.8 (21.3–22.2) | 12.9 / 22.4 | 36 / 54 | 16 / 34 / 34 |
| save 256 KiB | 15.3 | **24.7 (23.9–25.2)** | 14.9 (14.2–**15.7**) | **43.4 (42.6–44.3)** | 26.1 / 35.3 | 37 / 56 | 17 / 36 / 36 |
| publish: create with `O_EXCL`, close, rename | | 34 (33.4–35.2) | 34.1 (33.1–35.5) | 72 (71.2–72.9) | 35.3 / 62.9 | 49 / 77 | 17 / 45 / 45 |
| append 4 KiB and `fsync` | 22.5 | 11.1 (10.8–11.6) | 11.2 (10.9–11.4) | 20.6 (20.6–21) | 11.5 / 20.9 | 22 / 32 | 15 / 24 / 24 |
| `rename`; `mkdir` and `unlink` are no slower at a site | 11.7 | 11.2 (11.1–**11.9**) | 11.4 (11.1–11.5) | 29.9 (29.8–31) | 11.7 / 21.1 | 13 / 22 | 1.2 / 10 / 10, not yet safe |

A small file is safe at both sites after one round trip, since its contents travel in the journal. At the primary's site a larger file's contents
must cross the link before its record does.

## Many writers

512 callers save small files at a fixed rate, through two mounts at each site. A file's time runs from when it was due. The goal is
20,000 files a second with a p99 of 27 ms, which is three round trips. **It is missed. With each mount in its own directories, 27 ms holds at 8,000 a second, and not at 10,000.
In shared directories it holds at no rate.** The goal there is 10,000 a second, within 36 ms at worst.

| offered a second | ed7fcf8: p50, ms | p99 | 3d35acd: p99 | e7607eb: saved a second |
|---|--:|--:|--:|--:|
| own directories, for 30 s: 2,000 | | | 26.2 (26.2–26.9) | |
| ... 8,000 | 16.5 | 26.2 (24.7–26.4) | | |
| ... 10,000 | 17.6 | **28.5 (28–34.5)** | | |
| ... 20,000 | 4,950 | **11,567**, and only 13,322 (12,536–13,386) a second were saved | 11,377, with 13,417 saved | 2,607 (2,598–2,634) |
| shared directories, for 60 s: 1,000 | 25.6 | 32.1 (31.9–32.5) | | |
| ... 10,000 | 52.5 | **396 (105–950)** | 58 (43–116) | 5,754, in one run |

3d35acd is quicker in shared directories because it answered creates by itself, which [gave wrong answers](073-only-written-bytes-wait.md). Shorter runs of an earlier build cover more rates:

![p99 against the offered rate, with each mount in its own directories](results/own-directories.svg)

| offered a second, for 4 s, at 7e0df17 | own directories: p50, ms | p99 | shared directories: p50 | p99 |
|--:|--:|--:|--:|--:|
| 2,000 | 14.1 | 19.4 (18.9–**50.2**) | 27.5 | 33.4 (32.6–34.5) |
| 4,000 | 14.4 | 22.1 (20.5–24.3) | 30.6 | **41.1 (40–42.2)** |
| 7,000 | 16.3 | **27.4 (27.2–27.4)** | 36.6 | **53.7 (52.2–53.8)** |
| 10,000 | 18.4 | **45.7 (39.7–56.7)** | 45 | **72.7 (70.8–75.1)** |
| 20,000 | 1,019 | **1,847 (1,682–2,006)**, and only 13,669 a second were saved | | |

The 50.2 was the first load on a new machine. In runs this short the first moments set the p99.

A commit waits for the slowest of four syncs, and here all four servers and six stores share one disk and 32 virtual processors. In a shared directory a new file costs two
commits, and [no sound design can make that one](106-the-cost-of-a-save.md#one-round-trip-in-a-shared-directory-cannot-be-had).

| for each file, at 10,000 a second in own directories | goal | at ed7fcf8 |
|---|--:|--:|
| processor time of all nodes and mounts, ms | 0.8 | **1.44 (1.41–1.6)** |
| written to disk, times its size | 2.6 | **7.1 (7.1–7.2)** |
| sent over the link, likewise | 1.25 | **3.6** |

The last two are the price of carrying contents in the journal, which [gave the better p99](096-staged-saves.md).

On sixteen separate machines 6b4991f saved **20,450 (20,007–22,163)** a second flat out, against a goal of 50,000. The primary runs changes one at a time, and needs about 50 µs for a file.
At 20,000 a second the median writer's p99 was **271 (252–292) ms**, and a bare synced message's 14. These runs lasted 6 s. [How they were made](096-staged-saves.md#later-on-separate-machines),
and [what was changed and tried](106-the-cost-of-a-save.md).

In one directory on one mount, 512 writers save **2,355 (2,334–2,403)** files a second at 837a0e0, against a goal of 3,000. If they publish by rename,
64 writers save only **82 (79–82.6)**, since the kernel locks the directory for the whole of each rename.

## Reading

One reader lists 2,000 small files that were saved elsewhere. For each it looks for an absent name, calls `stat`, and reads the file.

| files a second, at 837a0e0 | goal | other site | centre |
|---|---|--:|--:|
| the first time | 2,000; 500 at a centre | **1,028 (1,011–1,050)** | **419 (411–424)** |
| again | 5,000 | **1,552 (1,486–1,762)** | **1,877 (1,785–2,040)** |

The second time, the mount answers from its cache, but the kernel [still asks it about every step of every path](092-kernel-caches.md).

At ed7fcf8, a file of 2 GiB was read at the other site at 1,956 (1,833–1,975) MB/s, against a goal of 1,500. It was written at 839 (824–879), which is 89 to 103% of
what the disk allowed for two copies in the same runs, against 80. 3d35acd gave 1,609 and 813. The margin depends on the disk: where that was quicker, earlier builds reached only **64 to 75%**.

## What caches cost

Before a cached file changes, the primary recalls it from every mount that has it. These are at 837a0e0.

| with 100 mounts at a centre that have cached the file | goal | ms |
|---|--:|--:|
| replace it by `rename`, with the save | 36 | **39.3 (38.9–41.5)** |
| overwrite it in place | 36 | **48.6 (48.2–51.1)** |
| overwrite it while one of those mounts is frozen | 2,000 | 819 (808–820) |
| ... and then another file that the frozen mount had cached | no such delay | 26.7 (25.6–29.1) |
| p99 of other saves on the writer's mount meanwhile | as with none frozen: 26.3 (23.9–36.6) | 17 (15.5–20.4) |

**10,000 active clients with 1,000 directories cached in each miss their goal.** They had 16 processors of their own, and the grid had the other 16.

| about a minute after they began to connect, at 4ec2b65 | goal | measured |
|---|--:|--:|
| failovers that they caused | 0 | 0 |
| the primary's cores | 2 | **4.77 (4.73–5.31)** |
| its memory, GiB | 4 | 3.01 (2.91–3.15), with the caches not yet full |
| callbacks, in millions; full caches need 20 | 20 | **14.5 (13.8–15.7)** |
| longest write when the primary is then killed, s | as with no crowd: 1.82 (1.75–1.88), at 837a0e0 | **the trial failed**, in all three runs |

The machine was saturated, and the caches were still filling, so this is the cost of filling them and not of keeping them.
The trial most likely failed because [overload cost the servers their lease](127-a-crowd-and-the-lease.md), which 6a183da addresses. Since then it has run only on a busy machine:

| clients | cores that a server got | failovers that nobody caused | when the primary is killed |
|---|---|--:|---|
| 5,000, before (six runs) | 1.2 to 1.6, of 2 | **2 to 5** | **the trial never finished** |
| 5,000, after (three runs) | 1.3 to 1.5, of 2 | 0 | no call failed; the longest write took 2.0, 2.5 and **4.4 s**, and the longest read 1.4, **13 and 19 s** |
| 2,500, after (one run) | 0.6 | **2** | no call failed; the longest write took **3.4 s** |
| 10,000, after (two runs) | about 1, in the run that counted | **7 and 10** | **the trial could not start** |

## Pauses at each fault

At each site one program rewrites 160 KiB of an open file and calls `fsync`, and another reads what the other site wrote. These are their longest calls
in seconds, as the median / worst of 10 trials at ef0009d, on a machine that other grids shared. The last column is the longest call of any client in
[the audit](172-checks-up-to-0.2.0.md#the-audit) of cc1b896 on separate machines, in a few trials at most. There "killed" is a power cut, and a call may move 32 MiB.

| fault | write | read | goal | separate machines |
|---|---|---|---|---|
| primary killed | 1.83 / 1.88 | 0.59 / 1.82 | 3 | 2.04 |
| primary paused | 1.75 / 1.89 | 1.69 / 1.75 | 3 | 2.29 |
| follower killed | 1.59 / 1.66 | 1.56 / 1.60 | 3 | 1.71 |
| follower paused | 1.61 / 1.64 | 1.59 / 1.64 | 3 | 1.64 |
| store killed | 0.07 / 0.08 | 0.01 / 0.04 | 3 | 1.48 |
| store paused | 1.52 / 1.61 | 0.01 / 1.58 | 3 | 1.59 |
| witness killed | 0.04 / 0.11 | 0.01 / 0.02 | 3 | 0.54 |
| lease holder's site killed | 1.84 / 1.92 | 0.58 / 1.86 | 5 | 1.98 |
| other site killed | 1.65 / 1.76 | 0.04 / 1.63 | 5 | 1.96 |
| link cut | 1.63 / 1.71 | 0.00 / 1.53 | 5 | 3.36 |
| lease holder's site cut off | 1.80 / 1.87 | 0.67 / 1.80 | 5 | 4.01 |
| switchover | 0.15 / 0.18 | 0.10 / 0.11 | 1 | 0.55 |

No call failed or was flagged, and on one machine none took over 0.2 s while the grid recovered. That leaves out the clients
that a cut strands:

| seconds from the fault to | `EROFS` (goal: 10) | flagged reads | `EROFS` on separate machines |
|---|---|---|---|
| link cut | 7.00 / 7.40 | 1.61 / 2.32 | 7.32 |
| lease holder's site cut off | 6.60 / 8.56 | 5.40 / 5.47 | 6.78 |
| either, one way | | | 9.09 |

A store whose disk hangs while its process answers paused reads for 1.1 s, and the saves that had gone to it for 6.5 s (one trial).
A server whose disk hangs while its process answers paused writes for 1.8 s as a follower (one trial), and 1.9 to 2.7 s as
primary (five; *sim* `TestAServerThatHangsInWritingTheMembershipCostsNoSecondWait`).
It is [given 8 s](042-hung-metadata-disks.md) if other disks are slow too, or if it is its site's last.
After a cut heals, calls go on [within about a second](074-pauses-after-a-heal.md), as measured with dropped packets on one machine.

With 10,000 small files offered a second, at ee9fa95, no call failed when a store, the primary or its site was killed. The longest save took
0.13 (0.13–0.17), 1.75 (1.72–1.82) and 1.8 (1.76–1.86) s.

### A site dies under load

Both sites save 10,000 small files a second for 25 s, each mount in its own directories. After 5 s one site's servers are killed, and its mounts go on through the other's.
No call failed, and all 250,000 files of each run were read back.

| at ed7fcf8 | goal | the primary's site is killed | the other site |
|---|---|--:|--:|
| longest open to close, s | 2.5 | 1.79 (1.76–1.8) | 1.63 (1.58–1.67) |
| p99 before, ms | | 28 to 36 | 25 to 32 |
| p99 from 10 s later: the surviving site's mounts | as before | 17 (14–18) | 16 (16–17) |
| ... the dead site's mounts | as before | 27 (25–29) | **36 (33–36)** |

Before ed7fcf8 the grid [never caught up](124-listing-a-held-directory.md) once the primary's site had died.

## The link

These are at de9e172. In a storm, 64 writers save files of 8 to 64 MiB as fast as they can, while a bystander saves 100 small files a second.
The goals are 85% of the link, and a p99 of 27 ms, or 36 with loss.

| link | file data, % of the link | bystander's p99, ms | ... with [pacing](../docs/link.md) off |
|---|--:|--:|--:|
| 500 Mbit/s | 97 | 19 (18–19) | 50 (50–53) |
| ... with 0.1% loss | 94 | 33 (32–33) | 55 (53–55) |
| 2,000 Mbit/s | 96 | 21 | 52 |
| ... with 0.1% loss | 86 (**84.6**–87) | 25 (25–30) | 55 (55–56) |

No confirmed file was ever at one site only, and none was lost when the writers' site was destroyed in mid-storm. A user with 2 streams got 53% of the
link beside one with 64.

A site that returns takes two-site saves again within 5 s. It was sent a million files of 4 KiB at 45,378 (44,653–45,608) a second, against a goal of 20,000.
Copying larger files filled 92 to 96% of the link, and raised the p99 of live saves by 7 to 46%. [An earlier series](066-pacing-with-real-packets.md),
on 8 cores and with up to 1% loss, **missed more goals**.

Later builds ran some of this in turn with 3d35acd, at 2,000 Mbit/s:

| | 3d35acd | 6b4991f | 52d1e11 |
|---|--:|--:|--:|
| storm: file data, % of the link | 96 | 96 | |
| ... bystander's p99, ms | 20.1 (20–20.3) | 26 (25.5–26.1) | |
| ... the same, in a storm of 20 s and not 5 (one run) | 24.8 | | 22.4 |
| with 0.1% loss: file data | 88 (85.5–90), in six runs | 89 (86–89) | **84.3 (83.5**–89.5) |
| ... bystander's p99 | 27.7 (26–30.4) | 31 (28.3–31.7) | 31.1 (28.4–31.3) |
| catch-up of 100,000 files of 4 KiB, a second | 38,752 (37,889–38,953) | | 42,970 (41,235–44,853) |
| ... of larger files under live saves: file data, % of the link | 94 (93–95) | | 91 (91–94) |
| ... those saves' p99, before it and during it, ms | 33, 39 | | **48, 59** |

## One user against another

One user saves at a steady rate while another runs one of eleven abusive loads, such as 30,000 open files on the same mount. The goal is no error, and a p99
within twice the quiet one. There was no error. Ten loads raised p99 by 1.18 to 1.93 times, in one run each. Large extended attributes raised it **2.18** times on a
busy host, and by 1.13 to 1.48 in three later runs. These were on the builds just before 1bf5285. [Each load](results/summary.md#isolation).

## The programs that people save with

On an ordinary mount, each call that must be safe when it returns waits for the link. `twinfs-test bench tools` times real programs on any file system.
Here they saved 200 files of 4 KiB in five directories (`git`: 600 in 15), with up to nine such streams at once, each on its own mount.

| ms a file, at 63d8917 | commits a file | goal at a site | primary's site | other site | centre | 3d35acd: primary's / other site | CephFS: first site / other / centre |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cp -a` | 2 | 22.5 | **26.9 (26.7–27.9)** | **27.2 (27.1–28.3)** | 49.4 (49.3–50.6) | 37.6 / 67.9 | 3.5 / 14.5 / 14.5 |
| `tar x` | 2 | 22.5 | **26.1 (26.1–27.7)** | **26.5 (26.4–27.9)** | 48.5 (48.1–50.3) | 24.9 / 45.1 | 3.7 / 14.1 / 14.1 |
| `git clone` | 2 | 22.5 | **28.9 (28.6–30.4)** | **28.9 (28.8–30.7)** | 57.1 (56.4–58.2) | 28.0 / 48.9 | 10.2 / 32.7 / 32.4 |
| `rsync -a` | 5 | 49.5 | **68.1 (65.9–71)** | **66.9 (65.3–69.9)** | 200 (198–202) | 62.6 / 112 | 6.6 / 35.2 / 34.9 |
| `unzip` | 2 | | 29.6 (29.2–31.1) | 30 (29.8–31.5) | 72.7 (72.3–74.7) | 28.5 / 49.2 | 6.1 / 16.5 / 16.4 |
| zarr | 2 | | 31.4 (31.2–34.7) | 31.5 (31.4–34.8) | 87.6 (85.8–88.4) | 29.4 / 49.1 | 11.1 / 31.2 / 30.7 |
| create with `O_EXCL`, close, rename | 3 | 31.5 | **37.2 (36.5–37.7)** | **37.3 (36.8–38.3)** | 74.1 (72.5–74.6) | 35.2 / 65.4 | 23.1 / 47.4 / 47.6 |

[No commit is left that the promises do not need](103-attributes-wait-for-close.md), but each takes about 12 ms where the link takes 9, so every goal is missed.
At the primary's site all but `cp -a` are 3 to 9% slower than at 3d35acd, which ran without the centre's three streams.

CephFS ran once, on the same machine, with 100 files in three directories. It is mostly quicker, since these programs never call `fsync`, and it does not wait for its disks without that.
Only in the last row was it given one. A new virtual environment of Python's, with 1,474 files, took 61 s at either site, and 65 and 95 s at 3d35acd (one run, on a busy machine).

### With `--write-behind`

The same programs, through mounts that [write behind](105-write-behind.md). The figures are at 5d7a2b5, but `rsync`'s are at 8303d7e, with a stream at each place at once.

| | goal at a site | primary's site | other site | centre | strict, at the primary's site | CephFS: first site / other |
|---|--:|--:|--:|--:|--:|--:|
| `cp -a`, ms a file | 13.5 | 12.9 (12.8–13.6) | 12.3 (12.3–12.6) | 21.8 (21.5–21.9) | 26.9 | 3.5 / 14.5 |
| `tar x` | 13.5 | 12.9 (12.8–13.6) | 12.7 (12.5–12.7) | 22.3 (22.1–22.5) | 26.1 | 3.7 / 14.1 |
| `git clone` of 200 files | 13.5 | **18.2 (17.5–18.4)** | **17.8 (17.6–18.5)** | 36.4 (35.6–36.6) | 28.9, of 600 | 10.2 / 32.7 |
| `rsync -a` | 13.5 | **26.1 (25.8–26.2)** | **26.0 (25.7–26.2)** | 44.8 (44.8–45.1) | 68.1 | 6.6 / 35.2 |
| create with `O_EXCL`, close, rename | 13.5 | 13.3 (13.2–13.7) | 12.9 (12.8–12.9) | 22.4 (22.3–22.4) | 37.2 | 23.1 / 47.4 |
| 64 writers do that in one directory, files a second | 2,000 | **974 (958–989)** | **1,002 (996–1,031)** | 962 (924–996) | 27–45, at 3d35acd | 241 |
| `rm -rf` of 16,000 files in 1,640 directories, files a second | 5,000 | **2,194 (2,159–2,198)** | **2,246 (2,088–2,279)** | 2,053 (2,008–2,137) | a commit for each | not measured |

`rsync` closes each file twice, and every `close` waits. `git` has some eighty waits whatever the tree's size. The last two rows are bound by the kernel's
trips to the mount, which is why the place makes no difference. Since the mount began to poll for those (8303d7e), they are 1,230 (1,194–1,241) and,
for half that tree, 2,526 (2,413–2,789) at the other site. mdtest's hard case, with 64 ranks on one mount, made 3,126 files a second (one run, on a busy machine).

## Metadata and tools

At 6b4991f the four metadata servers answered **388,000 (374,000–397,000)** operations a second, nine in ten of them reads. In turn with it, 3d35acd answered 435,000 (434,000–466,000).
The primary alone, on 8 cores, answered **301,000** against 324,000. At ee9fa95, `twinfs cp -r` copied 19,219 (19,105–19,323) small files a second.

## CephFS and Gfarm

[The README](../README.md#how-it-compares) compares twinfs with these. They ran on the same kind of machine, over an emulated link of real packets with the same
round trip. twinfs 52d1e11 ran once over that link, just before CephFS. Gfarm was **not run side by side** with either. The load came from the program from which `twinfs-test bench` was derived, with the same workloads.
`twinfs-test figures --primary-site DIR --other-site DIR` runs those on any file system.

- **CephFS** 16.2 ran in stretch mode with four copies, without authentication, through ceph-fuse. Its `close` does not wait for the disks, so the load called `fsync`
  first. One writer ran twice, as did one directory and the reader. In own directories it saved 971 files a second where twinfs saved 9,918, and in shared ones 517 where twinfs saved 7,913.
  Those ran once, and **the host was busy, far more so for CephFS**. Its pause, measured earlier, was 93 s with the default timers, and 30 s with tight ones.
- **Gfarm** 2.7.20 had a synchronous journal at the other site, and ran three times. It makes the second copy of a file after `close` returns. With an asynchronous
  journal, as it is usually deployed, one run saved a file in 4.3 ms at the primary's site and 91 ms at the other, and 225 files a second in one directory.

twinfs's own link is [a TCP relay](004-emulated-link.md). [The journal](101-earlier-benchmarks.md) has the older series, and what was learnt from them.
