# 770. Checking the promises of 0.5.0

*2027-01-10.* The check was written from the documents and the commands' help, apart from the work that it checks. **It found no loss, way in or wrong answer.**

**Problem.** The audits knew none of this release's features, never used `twinfs lab slow`, and had few clients at a centre without a credential.
So [the list of promises](../test/audit/PROMISES.md#l-added-in-050) gains PR132 to PR149, each with how it was checked, and [a driver](drivers/promises) checks them.

## The driver

It runs 76 clients on a grid with two relays. They use two mounts with a centre's credential, three at the sites, WebDAV, S3 and the command. Three calls in four are an ordinary user's.
There are 18 episodes: slow disks, paths and processors, alone and as a store, the primary or a site dies; kills, pauses, cuts and switchovers; old, empty and rotting disks; and mounts that are frozen through a failover.
At the end each file is read from each site alone, through a mount with an empty cache.

Nearly all state is a *key* with one writer: a file, a mode, a listing, whether a tree is frozen, whether Bob may read. One rule judges them all.
An answer must be the last value that was confirmed before the call, or one that was under way, and no older than what another call had seen. Only a flag at a door that the fault has cut off allows an older one.
Logs and locks have rules of their own. An error is allowed only where [the table of faults](../docs/promises.md#what-happens-when) allows it.

**It can fail.** Each record is then spoilt in about 50 ways, one call at a time: an old or damaged value in each family, a lost, doubled or reordered record, two holders of a lock, an error. All were caught in every run. No bug was planted in the product.

## Runs

Each had four cores of a machine that was full, with its disks in memory.

| judge | build | calls | episodes | result |
|---|---|--:|--:|---|
| the driver, seed 1 | c5d9d56f | 85,466 | 20 | clean |
| ... seed 2 | between | 74,565 | 20 | two mistakes in one story; otherwise clean |
| ... seed 11 | between | 97,155 | 15 | no wrong answer or error, but the driver destroyed a file; not read back |
| ... seed 11, with that episode mended | **12e80cd7** | 69,406 | 17 | clean |
| [the audit](../test/audit/README.md)'s load, seed 6 | c5d9d56f | 72,962 | 7 | clean; 47 of 47 spoilt records caught |
| an earlier audit, which follows a client from door to door, with a slow store at each site in every episode | c5d9d56f | 28,071 | 14 | clean |
| ... another seed | a5f98907 | 25,584 | 10 | clean |

That earlier audit is not in the repository. Its judge missed at least one spoilt record, a save at a cut-off site, in a record whose cuts between the sites were few and short.

The driver's last run, by promise. Every row was clean.

| promises | keys | calls |
|---|---|--:|
| PR1, PR2, PR132: new files, and files that are replaced through eight doors | `fresh`, `published` | 33,912 |
| PR135: large files, whole and by ranges | `large` | 345 |
| PR136: a file with dead bytes | `patched` | 292 |
| PR137: caches through failovers | `cached` | 11,977 |
| PR138, PR139: immutable trees | `frozen` | 3,495 |
| PR140: snapshots | `project` | 1,421 |
| PR141: appends and shared files | `logs`, `ranks` | 4,554 |
| PR142: locks | `locks` | 2,508 |
| PR143: shares | `shared` | 6,479 |
| PR144: pins | `pinned` | 1,099 |
| PR146: `atime` | `cold` | 37 |
| PR148: containers | `container` | 519 |
| PR149: copies | `copied` | 544 |
| PR133, PR134, PR138, PR142, PR145, PR147, PR148: asked once on a quiet grid, with the saves that load it | `aimed` | 2,224 |

The two mounts at the sites alone repeated 41 to 190 late saves or reads in a run, so PR132's repeats were reached.

## The old stories

The testers' scripts for earlier bugs ran on c5d9d56f, and again on a build between. Only U7, Z8 and Z11 are also in [test/finds](../test/finds), unchanged. **What passed at 672658a4 still does, but for Y6.**

| | result |
|---|---|
| 151 finds | 143 are right in both passes. So are 15 cases, 9 stories of faults and 12 of sharing |
| U7, Z3, Z5, Z11 | fail, and are known issues. Z8 is one too, and passed by chance |
| N3, a script's log | still fails: 100 steps take 2.0 s with the log, and 0.2 s without. [Each waits for a commit](540-tools-wait-only-for-their-commits.md) |
| N4, queued direct reads | still fails on a mount that can write, [as decided](536-queued-direct-reads.md) |
| Y6, a store dies under a long file | **gives `ENOSPC`, where 672658a4 passes.** It has stores of 75 MiB, and uses a small spool to get small blobs. A file's first 32 MiB now stay in memory, so its blobs have 42 MiB, and four do not fit three stores. Its control fails too. With the file and the stores six times as large it passes |

In the first pass five needed a 32-bit compiler, W11 `s3cmd`, and Q28 an old build, for which it was given 0.4.0 in place of 0.2.0. Y24 missed its race, as it also did once on 672658a4, and `git_rebase` ran out of time while six grids shared four cores. Each then passed.

## What went wrong in the check

- **A file was lost, by the driver's doing.** It rotted a copy that nobody read, and 200 s later emptied the store that had the other. The log names the very copy that was rotted. `status` and `fsck` named the file, as [the limits](../docs/limits.md#1-success-means-safe-at-both-sites) say. The episode now ends with `fsck --verify`.
- **The driver's story of a rotten spool shows nothing, and is not mended.** An upload that goes well never reads its spool, so the story restarts the stores. But its file is always saved whole, probably by the `fork` for that command, which closes it.
  The same steps, with the writer in a process of its own, were run once: the `close` gave `EIO`, and nothing was saved.
- One story used `twinfs cat` on a mount's path, which it does not take.

## Documents that said more than holds

- A slow store was to be named after "some seconds of work". With two mounts saving 100 kB files that took 8 s, but with 400 kB files 32 s, and twice over 20. Clients go round it so soon that it has little work. The runbook now says so.
- Every row of the table of faults was said to be a test on real processes. The starved primary is only simulated in CI.
  Here, with 70% of its time stolen, it handed over in 11 to 13 s under a light load. Under the full load, on four cores that all servers share, it did not within 20 s, and no call failed. All four servers then reported about 0.6 of their time withheld, so the table allows that.

## Not checked

- Power cuts, stepped clocks, damaged packets, separate machines, and files of over 96 MiB outside the old audit's streams.
- Speeds and the length of pauses. That dead bytes are freed.
- Shares with groups or `--write`; pins' limits and expiry; `atime` through faults, `O_NOATIME` and `--for-backups`; a real container runtime; a machine that truly has no route.
- The Go package, but for the old audit's reads. Grids in mid-upgrade, but for one old story. The old audit's stories, and most of its 66 episodes.
