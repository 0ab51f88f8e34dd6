# 740. Each feature through each way in

*2027-01-10, on c5d9d56f.* [An earlier table](246-go-and-the-gateways-from-a-centre.md) had only saves and reads of single files. This has the rest, and finds that the worst gaps were not in moving bytes.
[741](741-walks-and-many-paths.md) has the cures.

## Method

`journal/drivers/ways`. An ordinary user is at a centre, 9 ms from both sites, in a project. The commands have no credential and take the mount's paths. Go has the user's own credential, and no cache of names.
WebDAV and S3 are at the primary's site, through the lab's link: curl for single files, and rclone 1.73 with 32 transfers for trees and multipart uploads. Go's trees are `fs.WalkDir` with 32 workers.
What is read is new to that way, but for the ranges. Every result is compared with its input, through the other site.

The whole grid and its clients shared four cores and kept their disks in memory, on a machine whose load was 60 to 150. **Each cell is one run,** and the rows from *named* on shared those cores with builds and tests.
So take a factor below 1.5 for noise. The rates of large files are the processor's.

The floor counts round trips: 1.5 for a change from a centre, 2 through a gateway, and 1 for a read. A tree needs that once for each level, of which it has about five.
The link has no cap, so for bytes the floor is what must move: *up* or *down* the centre's path, and *across* between the sites.

| input | |
|---|---|
| few | 40 files of 3 KB, one after another; the command is started for each |
| tree | Go's `src/internal`: 1,335 files in 135 directories, 8 MB |
| wide | one directory of 50,000 empty files |
| named | 1,000 files of up to 7 KB, each an argument, as from `*` or `xargs` |
| deep | all of Go's `src`, with about ten times the directories |

## The table

Seconds. The best of each row is bold. A blank is a way that lacks the feature, or was not timed.

| | floor | mount | command | Go | WebDAV | S3 |
|---|---|--:|--:|--:|--:|--:|
| few: save | 0.54 | 1.46 | 3.35 | 2.06 | **1.25** | 1.47 |
| read | 0.36, or less with read-ahead | **0.21** | 2.60 | 0.99 | 0.58 | 0.65 |
| copy | 0.54 | 1.45 | 3.28 | 2.87 | **1.12** | 1.20 |
| rename | 0.54 | **0.78** | 3.60 | 1.52 | 1.14 | |
| delete | 0.54 | **0.95** | 3.09 | 1.23 | 1.19 | 1.09 |
| open, append a line and close | 0.54 | 2.18 | | **1.68** | | |
| 27 MB: save | up, across | 0.24 | 0.29 | **0.19** | 0.23 | 0.32; one put **0.19** |
| read | down | 0.18 | 0.29 | 0.26 | 0.16 | **0.15** |
| 40 ranges of 4 KiB | 0.36, or less with read-ahead | **0.24** | | 0.29 | 0.50 | 0.55 |
| copy | across | 0.17 | 0.21 | 0.28 | **0.12** | 0.23 |
| rename | 0.014 | **0.04** | 0.09 | 0.06 | 0.06 | 0.26 |
| delete | 0.014 | **0.02** | 0.08 | 0.06 | 0.07 | 0.07 |
| 700 MB: save | up, across | 2.72 | 3.22 | **1.87** | 3.71 | 6.10; one put 2.88 |
| read | down | 1.92 | 3.27 | **1.03** | 1.70 | 1.65 |
| 40 ranges of 4 KiB | as above | **0.25** | | 0.29 | 0.59 | 0.66 |
| copy | across | 1.91 | 1.90 | 3.00 | **1.28** | 2.83 |
| rename | 0.014 | **0.05** | 0.13 | 0.07 | 0.08 | 3.10 |
| delete | 0.014 | **0.04** | 0.08 | 0.06 | 0.09 | 0.08 |
| tree: save | 0.07 | 49.31 | **1.12** | 4.93 | 4.18 | 3.51 |
| list | 0.05 | 0.64 | 1.79 | 2.82 | **0.29** | 0.42 |
| read | 0.05 | 3.56 | **0.46** | 3.50 | 0.98 | 2.05 |
| copy | 0.07 | 50.40 | **1.20** | 7.79 | 4.31 | 5.46 |
| rename | 0.014 | **0.06** | 0.12 | 0.07 | 0.08 | 8.78 |
| delete | 0.07 | 25.81 | 0.58 | **0.38** | 0.49 | 3.68 |
| immutable tree: list | 0.05 | **0.31** | 1.81 | 2.91 | 0.58 | 0.70 |
| read | 0.05 | 3.10 | **1.57** | 4.28 | 1.69 | 4.17 |
| snapshot: list | 0.05 | 0.50 | 2.08 | 2.94 | **0.35** | 0.41 |
| read | 0.05 | 1.91 | **0.63** | 3.50 | 1.11 | 2.72 |
| wide: list | 0.44, for 49 pages | 6.92 | 1.57 | **0.77** | 4.06 | 1.90 |
| delete | the primary's rate | | 6.14 | 3.37 | **3.28** | stopped after 130 |
| named: save | 0.014 | | 13.38 | | | |
| `stat` | 0.009 | **0.56** | 25.45 | | | |
| read | 0.018 | **1.36** | 3.49 | | | |
| `chmod` | 0.014 | | 44.27 | | | |
| copy | 0.014 | | 17.45 | | | |
| rename | 0.014 | | 39.93 | | | |
| `find -print0` into `xargs -0 twinfs rm` | 0.023 | | 54.69 | | | |
| deep: list | 0.1 | 12.47 | 17.87 | 27.20 | **1.61** | 2.83 |
| `find -atime`, after that | 0.1 | **2.65**, from its cache | 15.41 | | | |
| `du`, likewise | 0.1 | 3.19 | **0.18** | | | |

On the deep tree, and after those, `du --by-age` took 0.12 s, `sum -r` 4.97, `warm` 4.61, `share` 3.03 and `immutable on` 0.23. Only the commands have them.
A shared file of several writers is only the mount's, and [651](651-tools-and-centres-the-table.md) has it.

## What it shows

1. **A command took its arguments one after another,** though it takes the files of a tree by hundreds. `twinfs rm` of 1,000 names took 90 times as long as `twinfs rm -r` of 1,335. That is the purge that its help gives.
2. **`twinfs find` paid a trip for each directory,** and was slower than the system's `find`, and ten times as slow as rclone.
3. WebDAV copied only eight files of a tree at once.
4. `twinfs cp` read a large file more slowly than `cp`.
5. Go's `Put` from a file cost 5.7 trips, and never had the stores copy.

No way misses the lanes or the read-ahead. A multipart upload's parts take no longer at the 3,000th than at the first, and nor does listing them.
The mount's `cp -r` and `rm -r` are the largest figures, but those programs wait for each commit, as [623](623-what-a-real-tree-waits-for.md) found; the commands and write-behind are the answer to them.
