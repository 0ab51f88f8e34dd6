# 236. Auditing detours, limps and the quicker saves

*2027-01-08.*

[The audit](../test/audit/README.md) was extended to PR111 to PR118 of [its list](../test/audit/PROMISES.md), and run on new seeds. Its author wrote none of the changes.
Two or three grids shared four processors, with disks in memory, on a machine whose load average was over 100.

| seed | commit | what | calls | faults | outcome |
|---|---|---|--:|--:|---|
| 17000 | 08e412fa | 7 episodes of sites, with the old load and judge | 50,180 | 25 | passed |
| 17001 | 08e412fa | 4: hung disks, a limp, detours | 44,771 | 11 | passed (below) |
| 17002 | 3d69a48d | 14 of servers and clients | 59,946 | 24 | passed |
| 17003 | 3d69a48d | 7, mostly of paths | 54,854 | 26 | passed |
| 17004 | 4192cde0 | 7 of disks | 58,874 | 59 | passed |
| 17005 | 4192cde0 | 8 slow ones | 60,220 | 16 | passed |
| 17006 | fc417a29 | 6: overlaps, a storm, detours | 51,482 | 38 | passed |
| 17007 | fc417a29 | 11 of servers and clients | 38,129 | 20 | passed |
| 17008 | fc417a29 | 15 stories, mostly of failed saves and of pages | 27,447 | 62 | passed |
| 17009 | b28c09db | 8 of clients and paths | 70,137 | 16 | passed |
| 17010 | b28c09db | the new story, of a frozen mount | | 12 | passed |
| 17011 | 2e629ad0 | 4 of a crowd, too small for bundles | 30,894 | 15 | passed |
| 17013 | b53b0e63 | 4 of a crowd, three of them large enough | 38,311 | 13 | passed |
| 17014 | b53b0e63 | 8, mixed | 62,882 | 29 | passed |
| 17015 | 0.2.0 to b53b0e63 | the upgrade, and a failover | 26,892 | 43 | passed |
| 17016 | b2ca7862 | 5 of sites and paths | 45,660 | 12 | passed |
| 17100 to 17102 | c71bc8da | by a second checker: 12 of servers and clients, 9 of sites, 8 of disks | 280,965 | 108 | passed |

## What was reached

- **Runs ahead.** A minute and a half into 17004 and 17005, 3,344 had stood and 2,123 had been repeated.
- **Bundles** need 32 saves under way on one far mount. Eight writers could not give that, and 64 on a link of 60 ms mostly peaked below 20. On one of 150 ms, 55 closes were under way at once. No metric counts bundles.
- **Write-behind for one tree**, from 17004 on. Before that the audit gave the command a credential that its user could not read, and did not judge the failure.
- **Kept pages and fetching ahead** have roles in the load, but nothing showed how often they took effect. No role reads by strides.
- **False limps.** The logs of 17001, 17004 and 17005 have three findings of a limp, one for each episode that starved a single metadata server. Starving every voter caused none.
- **Lent names** ([205](205-lending-directories-names.md)) allowed a wrong answer after a pause, against PR18, and were taken out. The new story did not provoke it in 43 freezes, 31 of them in a longer copy, so it is a weak guard.

## The judge is stricter

A centre that has lost a site is excused nothing. Part of a file must be of a new file, and its own writer's. A follower may get only `EIO`.
17001 first ended as incomplete, as one doctored record still relied on the centre's excuse. Judged again with that put right, all 32 were caught.
A flagged read may still show only the first write of a file that was closed elsewhere during the fault, which is an old answer like any other.

## Tests that were changed since cb576597

All were read, but for some transcripts' added lines. Two are looser:

- `TestWhatASaveCostsThePrimary`, itself new, had its limits on keys and allocations raised by 9 to 30% for runs ahead ([211](211-rules-on-all-cores.md)).
- X1682's test, which used to fail, lets a quarter of an old kernel's reads give `EINTR`. It fails on any zero or hang, as before.

`TestX61OnlyDeadStoresMakeASiteStoreless` now wants hung disks to drop their site. It still forbids an early drop, and X1900's test keeps a site whose disks are only slow. So it is as strict.
The second checker read the new timing of `meta-limps`. It is as strict for stops of 0.9 s, but no row now repeats longer stops more than twice.

## Not checked

PR115 to PR118, the times in PR111 and PR112, the other stories, power cuts, real disks, several machines and old kernels.
The cache's late leases, the detour, the rule for limps and the rules' claims were also read for races, and none was found.
