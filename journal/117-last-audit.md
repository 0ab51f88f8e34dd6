# 117. The last audit before the first release

*2027-01-05.*

Somebody who wrote none of the code listed what the documents promise, recorded what clients sent and got back on a real grid while nodes failed
under load, and checked the record. The recorder and checker are those of [the audit before](100-auditing-one-round-trip.md), extended. They share no code with twinfs, and are not in this repository.

**The last full pass, of five minutes on f101f47, found no broken promise.** Its checker did make one report, of an `EIO` that promise 2 allows. Earlier passes found two bugs in earlier versions,
both fixed, neither a loss. One change to the mount came after it, and had only a short pass.

## What was checked

The grid was `twinfs up --mounts 2 --centres 1 --both-kinds`. Its eleven clients were five strict mounts, two that write behind, two HTTPS gateways and two S3 gateways.

| promise | how |
|---|---|
| [1](../docs/promises.md): success means safe at both sites | Every file was read back from each site alone, by a mount with an empty cache. Sites and stores were also wiped in mid-run |
| 2: an open sees the last close, and never a part of a save | Thirteen names were changed from many clients, with rests in which all could cache them, and read at once by all eleven |
| 3: one site writes; `EROFS` changes nothing; changes happen once | Races for one name, and two logs with `fsync` |
| 4: single-site files are marked | The attribute and the header `Twinfs-Sites`, while a site was dead |
| 5: a flagged answer has all that was confirmed before the fault | Every read and story. Only a cut, a frozen mount, or the death of all servers may give a flag or an error |
| [write-behind](../docs/user-guide.md#strict-or-write-behind): others see the same | Stories of creations, renames and removals with no `fsync`, into which other clients broke with a GET, a listing, a PUT, a conditional PUT or a DELETE |
| [it loses only the last changes, and says so](../docs/limits.md#1-success-means-safe-at-both-sites) | Chains of numbered links, with a rival, while the mount was frozen or cut off. In one run, another such mount was killed again and again |
| [a new file's mode and times](103-attributes-wait-for-close.md) are seen by others | A `stat`, a listing or a PUT from elsewhere, before the file's close |
| [S3](../docs/s3.md#objects): each part is safe when it is answered, through any gateway | Uploads that rested between their parts, so that faults fell there |
| [versions](../docs/versions.md) are kept at both sites, and can be put back | Three overwrites, a restoration through a gateway, and the whole history read before and after, with rests |

The faults were the deaths, pauses and wipes of sites, servers and stores; switchovers; cuts one way and both; frozen mounts; and the death of every server at once.
Other work kept the machine's 32 processors overloaded, so the pauses say little.

## The runs

| commit | round trip | calls | faults | found |
|---|--:|--:|--:|---|
| 75296d7 | 9 ms | 282,000 | 32 | **A version could not be restored while a site was down,** at least 47 times. A reader [had just found and fixed that](115-attacking-versions-and-accounts.md), and it did not come again |
| fcd5e18 | 50 ms | 149,000 | 26 | **A mount at a cut-off site gave `ESTALE` for versions that the site had,** once |
| 4649391 | 9 ms | 367,000 | 37 | nothing |
| **f101f47** | 20 ms | 334,000 | 38 | no bug; one report, which is explained below |
| bb913d8, for only 75 s | 20 ms | 58,000 | 7 | no bug; two reports, likewise |

No run showed a lost change that had been confirmed, a change made twice, an unflagged old answer, or two sites writing. `twinfs fsck` found no damage after any.
In the third, 65 kills of a mount that writes behind, among 12,439 renames, lost the last changes seven times, and never one from before a close.

**The `ESTALE`.** An open that finds its site without the file's contents asks for another look-up, unless its look-up was flagged already. The mount's
opens of the past never said so, and a version counts as being only where all of its file's versions are. So one missing version hid the others too.
Two tries to repeat it with a one-way cut failed. A short heal over a narrow link did it at once, and is now `TestACutOffSiteServesTheVersionsThatItHas`.

## Where the checker was changed after a run

- It first took `ENOENT` at a cut-off site for a violation. It now allows that where the directory or its file was made after the fault began, as [the limits](../docs/limits.md#5-closed-files-can-be-read-from-any-site-that-is-up) do.
- In the first two runs, two reads of a version gave `EIO` while a store was dead at each site. Promise 2 allows that if those held its two copies. **That was inferred, and the copies were not located.** The checker now allows it in those seconds alone.
- In the third run, seven right answers counted as flagged after the grid had healed. The recorder had marked them so itself, for coming within 2 s of a flagged one. It now asks the mount.

The last runs' reports were judged by hand, and the checker was left as it was:

- At f101f47, a read of a restored file gave `EIO` in those same seconds, as did two reads of versions. The mount's log names Northgate's dead store, and a search of the disks found Southmere's copy on its dead one. Both copies were out of reach. The file was read back whole later.
- At bb913d8, two flagged opens at a cut-off site gave `EACCES`. Each file had been made with mode 0600 as the cut fell, and opened to others by a close after it. That is an old answer with its flag, which promise 5 allows.

The checker can fail: with the planted bug `look-passes-delegation`, it found 44 wrong answers in 20 s.

## Not covered

More than one machine, and so loss of power: a kill keeps unsynced writes. Locks, mappings, rights, quotas, tokens and the Go client. Full, failing or rotting disks.
The death of a gateway, `rollback`, and S3's copies. [The changed fault tests](085-checking-changed-fault-tests.md#after-write-behind-s3-and-versions) were reviewed at the same time.

## Later: the audit after the first release

Another auditor, who had written none of the code, repeated this and added stories aimed at what had changed since the release. **The first pass found
[a flagged read that gave another file's contents](067-checkpoints-for-stale-reads.md#later-a-stand-in-that-has-changed-elsewhere). After that fix, the whole check on 1e7980d found nothing.**
Two small fixes came later, and bf639a6 had a shorter pass.

The load gained a mount at the centre that writes behind, and three mounts that fill held directories of over 2,300 names, where a name that exists must never pass for free.
The faults gained failing and hung disks, spare disks, a rollback, dead gateways, the witness and the primary together, and a return over a narrow link: 31 kinds in all.
The earlier checker excused any `EIO` during a cut. This one also demands that closed files stay readable, that one site goes on writing, that `EROFS` comes within 10 s, and that every confirmed file was really read back at each site alone.

| commit | round trip | calls | faults | found |
|---|--:|--:|--:|---|
| a747061 | 9 ms | 396,000 | 38 | nothing; the first story below found the bug |
| the same with its fix, beside 4,500 idle caching clients | 20 ms | 107,000 | 14 | nothing |
| **1e7980d** | 9 ms | 398,000 | 42 | nothing |
| **1e7980d**, beside 4,500 idle caching clients | 30 ms | 243,000 | 39 | nothing |
| bf639a6, with only the story of unmounting | 9 ms | 351,000 | 27 | no bug; one report, below |

`twinfs fsck` found no damage after any. Each story had a grid of its own:

| story | on 1e7980d | on older code |
|---|---|---|
| Random saves, renames, removals and changes of mode, through three absences and returns over 40 Mbit/s. A flagged read may undo only what its site missed | 34,800 reads in three runs, none wrong | 296 of 8,640 wrong at 0ec7d5b; 1 of 8,640 at a747061 |
| `stat`, and then the flag in four ways, while a cut heals | 1,135 old answers, all flagged | 132 of 1,359 unflagged at 6b4991f |
| Small saves while each site's stores lose their disks in turn | 26,896 files, none lost | 11,391 of 32,239 unreadable at 6b4991f |
| A mount that writes behind is unmounted or stopped as a fault falls, and is then killed | 51 succeeded, with nothing lost. The 12 with no primary in reach exited non-zero | not run |

The third story found nothing at 6b4991f until each site lost its disks twice. The checker of the load named all of twelve doctored records, each altered to break one rule.

**The report.** Five seconds after Northgate was cut off, a save through a temporary name there gave `EEXIST`. Another client had been making that name as the cut fell, and renamed it afterwards.
The mount's reads were flagged at the time, and [the limits](../docs/limits.md#5-closed-files-can-be-read-from-any-site-that-is-up) allow an old `EEXIST`. That was judged by hand from the times, and the checker was left as it was.

**Not covered:** more than one machine, loss of power, locks, mappings, rights, quotas, tokens, the Go client, full or rotting disks, and `umount`'s helper. All grids but the third in the table had their disks in memory.
The machine was overloaded, so the lengths of pauses were not judged. The crowd was only a load: its own answers were not recorded.
One case [is known and open](067-checkpoints-for-stale-reads.md#later-a-stand-in-that-has-changed-elsewhere): more than 16 absences in one catch-up.
