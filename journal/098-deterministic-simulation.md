# 98. Deterministic simulation of the whole grid

*2027-01-05.*

## The problem
The exact simulation runs the membership and replication. It leaves out over half of the servers and every client, and nearly all bugs were there.

## The options
- **`testing/synctest` as it is** (reasoned). Its clock stands still while any goroutine waits for a mutex, and Pebble, TLS and the
  membership all hold one across I/O. So no disk could be slow or hang. It cannot pause or kill a node, nor replay a run.
- **Rewriting the system against a scheduler of our own** (reasoned). gRPC and Pebble would stay outside it.
- **synctest's bubble, with about 30 edits to the runtime,** given to `go build -overlay`. Chosen. One goroutine runs at a time, picked by
  the seed. Goroutines and timers belong to a process, which can be stopped, and has its own time of day. No production code is
  changed but for four seams: the network, the kernel, `/proc` and the spool. The price is a second build, and edits to check at each
  release of Go; a test says when they no longer fit.

Each seed has a process of its own, so a killed node needs no cleaning up and no seed depends on the last.
Pebble's crashable file system was not used: it copies a whole file at each sync, and tears no page.

## Making it exact
Taking turns was not enough. These were found by comparing two runs' turns, or by reading the runtime:

| source | cure |
|---|---|
| maps keyed by pointers are walked in the order of addresses | all pointers hash alike |
| a `select` sets its timers in the order of its channels' addresses | channels are numbered |
| pools, weak caches and timers' clean-up depend on when the collector runs | pools are kept, and maps draw nothing from the seed's stream |
| what a package draws during `init` | it comes from a fixed stream; before that, 4 seeds of 15 went differently |
| gRPC retries in a loop that never blocks | a goroutine that spins is made to sleep for a nanosecond |

After that, all 78 seeds that were run twice scheduled every goroutine alike. So a failing seed should always fail again; the two that were
replayed on another machine, from a new build, did.

At first a spinner only yielded. But timers that are due fire only when every goroutine blocks, and the reader that gRPC waited for was behind one. One seed in 500
then never ended. The first guess, that a simulated reset reached writers before readers, was wrong, and the next 2,336 seeds showed it.

## What a seed costs
The profile is flat: no function of ours has 4%. Most of the time goes in cache misses, page faults and the collector. These are the same eight
seeds, which made the same 167,939 calls each time, on two rented machines for each row.

| | seconds of a processor |
|---|---|
| at first, with 1 GiB for a seed | 263, 260 |
| with huge pages, stacks that start at 16 KiB, and the checker's read buffers reused | 178, 196 |
| and `-memory 3072` | 156, 144 |
| and profile-guided optimization, with `GOAMD64=v3` (not kept) | 149, 152 |

Over thousands of seeds the gain did not show: they averaged 23 s before it, and 25 s after. By then there were longer faults and more checks, and the machines were others,
whose speeds differ by up to twice. TLS handshakes take 6%. They were left real.

**A seed that seemed to hang** (179914691467353 at 6b4991f) had only outgrown its memory. It drew the busy load, the largest files and an outage of ten minutes.
The disks are in memory, and once they and the clients' caches passed the soft limit of 1 GiB, the collector ran without a pause. The seed was ended after 12 minutes.
The earlier runs' unexamined slow seeds were probably the same. No node leaked: the heap's growth was packs, and caches within their bounds.

| tried on that seed | result |
|---|---|
| a soft limit of 3 GiB | the same, later |
| no soft limit: the collector runs by the heap's growth, above a ballast (kept) | out of memory at 6 GiB, in the final reading of every file |
| and the simulated disk commits old changes to folders by itself, which frees removed scratch files | the same; a twentieth less memory, for a more forgiving disk, so not kept |
| and once the disks hold 512 MiB, the load's new files are small (kept) | it passes, in 5 minutes, with as many calls a second |

A seed whose disks held that much was already near the usual limit, so the seeds that used to finish within it run as they did.
With `-memory 3072` some such seeds did finish, and their later files are now small too.

That was not enough for every machine. Seed 14480096 at 873e315 drew the busy load, a long outage and the smallest journal, and was ended after 12 minutes with its clock still moving.
Shortening such outages would have lost a case. So a seed is now taken as hung when its clock has stood still for 5 minutes, or after 45 in all.

## What it found
| bug | cure |
|---|---|
| An unreadable sector under a voter's stamp or membership kept it out until an operator came. | It is treated as a flipped bit is, if the rest of the disk works. |
| `status` called a server up, and all files safe, just after it had restarted on an old disk. | Up means level with a primary since it started. |
| A user's hard-linked file that could not be saved failed the rename of any directory on that mount. | Only a file known to be below it can. |
| A file whose two intact copies had come back stayed unreadable in `status`, and unrepaired, for a minute. | A copy that is taken back is proved at once. |
| After stores had had the wrong disks, a file stayed at one site for a minute, though its copy there was intact. | A failed try counts against the copies that were tried, not their blob, and only until a store changes. |
| With both disks of the lease holder's site hung, the primary never resigned. | It no longer waits for its neighbour to do better. |
| `fstat` showed a recalled save's size after another mount's truncation. | It waits for the save's answer. |
| A store whose disk hung held saves up for 20 s. | A disk that stands still for 5 s is failing. |

The last two were also met, and were cured, through other tests. These were found in later runs:

| bug | cure |
|---|---|
| An open file that had been removed gave `ESTALE` after its mount was paused. It had not been reported yet. | [Freeing waits for every client's report.](099-freeing-waits-for-reports.md) |
| The Go client gave `ESTALE` for a file that it had opened at a site that was cut off. | The same; and if it was freed before the open, `EIO`, as on a mount. |
| Calls took over 60 s while a site's disks hung, and 12 s while one follower's did. | [Look-ups move or fail, and a stuck primary refuses changes.](042-hung-metadata-disks.md#later-several-disks-that-hang) |
| An `fsync` succeeded though another descriptor's bytes had been lost in a recalled save. | It fails once, as on Linux. |
| `status` said two-site, the other site died 0.2 s later, and the grid stayed read-only. The returning site's second server had not got its vote back. | The first waits up to a lease for it. Waiting only for one that the primary had heard from did not cure the seed: it had not been heard yet. |
| A server whose sequencer met a rotten block exited, and did not fetch another database. | The database's own error is added to the reader's. |
| An open gave `EIO` if its site was cut off just after the look-up, though the site had the name's previous file. | It gives `ESTALE`, so the name is looked up again. |
| A save took 3.4 s through a failover, since a store tried the link's dead coordinator twice. | It goes straight to the other. |
| A read took 3.3 s with one store dead, since it tried that again before one whose old connection had been reset. | A store that gives no answer is tried last. |
| Pebble retried a failed compaction, or a scan of a rotten table, at once and until it was closed. | Each failure waits 10 ms. |
| A save that was under way landed on a store just as its drain ended. The store was removed, and the file was left at one site. | A draining store that is empty takes no more copies. |
| With three of the four servers' disks bad, reads that depended on an uncommitted change went from server to server for over a minute. | They fail once the commits have stood still for 20 s. |
| A mount that was paused in its first 2 s lost its session, and an open file that had been removed. | It reports at once. |
| With syncs of 1.7 s, a server took over 30 s to stop. | After 15 s it leaves the rest to its next start. Timing only the database's close was not enough. |
| A save that needed a copy at a site which had just returned gave `EIO`, since that site's stores had not registered. | It waits 5 s for them, and not 1 s. |

## Planted bugs
Seeds were drawn as usual, with no choice of faults, but for the one row that says so. Each count is one short run.

| fix taken out | seeds that found it | by |
|---|---|---|
| a dead disk is noticed | 6 of 77 | `status` never blames the disk |
| a disk is taken back after an empty one | 4 of 70 | files stay unreadable |
| a store erases nothing as it starts | 1 of 33 | a site's last copy is gone from its disks |
| a close counts no dead store | 1 of 183, after 0 of 91 with an earlier mix | the disks in service lack the file |
| an empty witness vouches for nobody | 0 of 97; 1 of 56 with only `disaster` | two histories, and wrong answers |
| a brief heal keeps the cut-off site's reads | 2 of 356; 2 of 183 with only `chaos` | a flagged read gives `EIO` |
| a lost lock stops a new descriptor's save | 3 of 32 | the save succeeds |
| [a late change is refused](062-request-deadlines.md) | 9 of 103 | a confirmed save is undone |
| [a provisional reply waits for its commit](093-far-site-commits.md) | 9 of 10 | a saved file is on no disk |
| the far servers sync a record before they commit it | 3 of 21 | a saved file is synced at one site |
| the primary's reads wait for what the far site may have committed | 6 of 20 | an answer that is not flagged is old |
| [a save waits for the stores' receipts](095-receipts-go-to-the-primary.md) | 6 of 11 | a file is lost |
| it waits for both of them | 4 of 21 | a site alone cannot read a file |

After the survey of the disks had changed, four were run again. They were first found after 8 seeds (a dead disk), 111 (a store's start),
49 (a dead store; another 114 found nothing) and 9 (both receipts).

## Coverage
80 seeds reached 85.5% of the 22,759 statements in the servers and the client. They never, or hardly, reach the cache of contents on a
local disk, tokens' scopes, the mount's agent, mounting itself, metrics, the mapping of a centre's users, catching up from the index of
changed keys, the list of stores in a large grid, stores that are too busy, and the paths for files of many MiB.

## What was wrong in the judges
- A file created in a held directory counted as a confirmed change before its close.
- No time-out fires in virtual time, so a search for an order could run for ever. It is now bounded by steps, and pruned.
- `status` could be asked so soon after a heal that a drop which was under way came after it. An episode now lasts a second longer.
- A deleted copy's bytes stay in their pack until it is rewritten, and counted as a copy. After a fault had wiped a site's only real one, freeing
  them looked like the deletion of its last. Seven seeds failed so, and none had lost anything. The judge now
  [reads the packs' deletions](../internal/testing/gridsim/packs.go), which makes it stricter too. Reading only the packs that are left cured
  all but one seed: a deletion's pack can go before the bytes' own. Asking the store's engine was rejected, as it is what is being judged.
- `site-fills` waits for five removals. The light load seldom has a name to remove: 5 seeds of 8 made only 3 or 4 in a minute, and none was
  refused. So seeds with that fault get the busy load, with which none of 160 failed so.
- A create in a held directory was still counted as a confirmed change if other clients also used its name.
- A mount that is frozen loses its unsaved bytes if another client changes them, and its locks if it sleeps for long enough. Both are documented,
  and the judge called their `EIO` an error. It now excuses just those cases.
- The faults that rot a store did not wait for the scrub to find all of it. Once the next fault wiped the other site first, and 21 files had no good copy left.
  They now wait for a whole pass. Unlike the others, that seed did lose files, to two faults that no promise covers together.
- A mount's reader that had got to the end of a file read on, and got the end of a longer save that had just replaced it. A local disk does the same.
- An empty mark, of a file whose copies were all in doubt, was taken to name a site.
- A read that had been opened with no flag, and whose only copies then went out of reach, was blamed on the cut-off site.
- The model of shared files does not know that an append may pass another mount's across a write between them, nor that it misses an unsaved
  write whose lease a fault has ended. Such appends are not made. The second differs from a local disk, though no byte is lost.

## The last run, and what is open
The goal is 20,000 seeds and 1,000 hours with no failure, after the last fix. It has not been met. These runs were each of new seeds, on the code of the moment.
Two seeds lost files, and in both the faults had taken away every copy. Seeds that were still running when a run ended are not counted.

| run | seeds | failed | of which the judge or the simulation was wrong |
|---|--:|--:|--:|
| the first | 3,090 | 6 | not counted |
| the second | about 3,000 | 22 | 12 |
| the third | 2,336 | 40, of which 28 by one bug that a new fault had found | 9 |
| the fourth | 3,532 | 13 | 9 |
| the fifth, which was cut short | 958 | 42, of which 40 because a fault did not know of a new kind of client | 41 |
| the sixth | 2,015 | 4 | 2 |
| the seventh | 1,426 | 1 | 1 |
| the eighth, at 7e0df17: 109 hours and 36 million calls | 2,182 | 3 | 1 |
| the ninth, at bb913d8: 173 hours, on the 12 machines of 16 that had finished | 3,457 | 2, and 1 on another machine | 2 |
| the tenth, at 6b4991f: 217 hours; 22 more seeds were killed for want of memory | 4,374 | 2, [both since cured](128-the-last-failing-seeds.md#a-disk-that-hangs-just-after-others-were-slow) | 1 |
| a run of CI, at 52d1e11 | 101 | 2, [both since cured](128-the-last-failing-seeds.md#a-primary-that-blamed-its-own-freeze-on-the-far-site) | 1 |
| **the last**, at 873e315 | 622 | 1, which was [only slow](#what-a-seed-costs) | 1 |

So about one seed in a thousand still failed, and CI, which runs new seeds, will now and then. Each of the four machines that had not finished the ninth run was probably held up by a slow seed, which was not examined.
The first three rows below are the ninth run's.

| seen | what is known |
|---|---|
| Seed 9030014: two files were lost in `chaos`. [Since fixed](118-inline-bytes-wait-for-answers.md). | Both their copies were on spare disks that the fault had pulled, the first of them before the second was in. The cause was that of seed 6000048 below. |
| Seed 9010089: a cut-off site's read gave `EIO`. | The site's copy was on a store that was cut off from it too. The judge overlooked that, and [no longer does](128-the-last-failing-seeds.md#a-store-that-is-cut-from-its-own-site). |
| Seed 9100093: a mount panicked. Fixed. | The simulated kernel asked it to list a regular file, which Linux never does. |
| Seed 7130084: `ENOENT` from beyond a directory that had been shut, with no flag seen. | A wrong answer, [since fixed](063-changes-after-stale-look-ups.md#later-two-more-ways). One step of the path was answered by a site that was back from a backup, and the last by the new primary. The mount was not flagged before the call, nor after it. |
| Seed 7000074: a file was marked single-site just after a two-site save. | A store's restart had put one copy in doubt, so the mark rightly claimed too little. [The judges now know of restarts](128-the-last-failing-seeds.md#a-mark-just-after-a-stores-restart), and the doubt lasts 21 ms where it lasted 537. |
| Seed 7060032: a mount's save gave `ESTALE` after 11 s of cuts and brief heals. | A wrong error, [since fixed](063-changes-after-stale-look-ups.md#later-two-more-ways). An open needed a third try, and the kernel gives two. Nothing was lost. |
| Calls took 78 s after the link had fallen to 2 Mbit/s (one seed). | The coordinator's guess of the rate stayed high, and one store queued 35 s of bytes. Probes give up after 1.5 s, so it never saw that queue. Keeping the last rate while no probe returns did not stop the bursts. The simulated link's queue has no limit, as a real one's has. [A window](119-a-window-for-background-traffic.md) now bounds repair's and catching up's part in it. |
| Seed 6000048 at 58a53a2: six files were lost in `chaos`. | The fault took away both disks that held them, which no promise covers; no store deleted a copy of theirs. They were small files, saved inline at a sole site whose three stores ran on spare disks in turn. Repair destaged each to two of the spares. But when it dropped the inline bytes, the first of the two stores had been dead for 1.6 or 1.9 s, and was not yet missed. Unlike a deletion, dropping inline bytes trusted a receipt until its store was marked down. That has [since been fixed](118-inline-bytes-wait-for-answers.md), and the fault left as it was. |
| Seed 5020094 at cbaf8c2: a site's last copy was deleted, while the other site had one. Fixed. | The copy that made it needless was read through, a hung follower held the deletion's record up for 1.5 s, and the fault pulled that copy's disk 0.5 s before the order went out. Nothing bounded the age of the proof. Now the other copies' stores must answer again, in the same incarnation, after the commit. That costs one small request to each, for a batch that has surplus copies. A disk can still go between that answer and the order's arrival, which is as if it had gone just after. |
| A save waits over 60 s for a file's repair, in `chaos`. | Not met again, and its seed was not kept. In 160 seeds aimed at it, with narrow links and stores that were down, hung or cut off, no wait for a repair reached 30 s. A save whose base cannot be copied fails in under 25 s. |
| A save is marked single-site outside a fault that allows it; a stepped clock is blamed for a failover. | Not seen again, so its cause is not known: 171 seeds aimed at stepped clocks and at faults' tails passed. One way to the mark [was found and closed](042-hung-metadata-disks.md#later-several-disks-that-hang). Earlier ones were a fault's tail, after its episode had ended. |
