# 283. Auditing snapshots, relays and the mount's short cuts

*2027-01-08.*

[The audit](../test/audit/README.md) was extended to PR119 to PR129 of [its list](../test/audit/PROMISES.md), with 9 more episodes and 17 more doctored records. Its author wrote none of those changes.
The grids had a share of six processors, with disks in memory, on a machine whose load average was 170 to 600.

| seed | commit | episodes | calls | faults | findings |
|---|---|---|--:|--:|---|
| 18000, 18001 | b1256370 | interrupted, with no verdict | | | |
| 18002 | b1256370 | 5: relays, frozen readers, races for names | 31,391 | 14 | 2, 3 |
| 18003 | b1256370 | 4: long streams, and a filling that did not begin | 143,452 | 9 | 2, 3, 4 |
| 18005 | d809229b | 6: overlaps, cuts, sites, a filling | 90,782 | 25 | 1, 2, 5 |
| 18006 | a4d30c16 | 13 of servers and clients | 89,038 | 26 | 3 |
| 18007 | bafa8b61 | 7 of disks | 104,054 | 46 | 3 |
| 18010 | 02913d52, with the fixes | 4 of paths and sites | 47,727 | 13 | none |
| 18012, 18013 | the same | 4: rotten relays, streams in a cut, slow servers | 69,274 | 13 | none |

## Findings

1. **An old answer had no flag:** [X2190](bugs/X2190-a-stale-fstat-left-no-flag.md), which is fixed.
2. **A restore took away names that its snapshot lacked,** since it undoes renames. The documents were changed, not the system, so the list has that as W21. From 18006 on the checker allows it.
3. **A restore failed** for a file that had been linked and renamed inside its tree. It now copies that file.
4. **A restore failed** for a file that repair still owed a copy. It now waits.
5. **A flagged read gave all of one save and the end of a longer one,** as a cut healed between its calls. That is how a file changes under its readers, and the simulation's judge allows it. This checker was left strict, so it may report another as PR69.

## How a snapshot is judged

Each of eight writers has a directory of its own, and records the tree after every step. What a snapshot shows of that directory gives the spans of time in which it could have been so.
All directories' spans must share an instant within the command. That one rule covers lost closes, later changes and mixed moments.

## What was reached

- Bits were flipped in the relays' memory, and their metrics counted ten bad blocks.
- The primary logged moves to the emptied store in 18005. In 18003 the audit had put a file in its folder, so it rightly refused to start.
- Cached reads and blanket locks were in the program up to 18006, and have since been undone. **The audit passed both.** It allows a read to mix overlapping saves, Python repeats a call after `EINTR`, and it judges no waits.
- Nothing showed how often a watch of names or a vouched-for close took effect.

## Not checked

PR130, PR131, schedules, snapshots through S3, a mount with no route out, the stories, an upgrade, the relays' later signatures, and 27 of the 65 episodes.
On these busy processors a catch-up took 27 to 60 s, once at 23 files a second. We did not tell the load's share in that from [repair's new caution](262-repair-watches-its-own-batches.md).

## At ae45c435: not a pass
Eight grids side by side reached a load of 665, and were interrupted after 400 s. Three more were interrupted after 290 s. The kept records were then judged: 1.67 million calls and 83 finished episodes. Only one had begun to read back from a site alone.
Three records passed. The rest showed:

- **PR23, once, unexplained (seed among 18100 to 18107).** A flagged slow reader paused for 9.8 s across a heal, and got contents that matched no save. An S3 `PUT` to that file had given `EIO` as the cut began.
- PR8, 21 times: `page_reader` got `ENOENT` at a cut-off site. Each of those files was first saved at least 2.9 s after the cut began, so the check seems wrong. It has not been changed.
- PR129, once: a connection broke while a new store was filled. Not explained.
- PR2, PR22, PR43 and PR126, only after each record's last finished episode. There the judge takes a fault for calm, and the mounts were being taken down.

The checker missed one doctored record, `a_mode_that_is_ignored`, in one run.
