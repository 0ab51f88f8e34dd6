# 741. Walks, and many paths

*2027-01-10.* These cure the five gaps of [740](740-each-way-in.md).

## Many paths

Look-ups change nothing, so a command makes them together and takes their answers in order. Changes are harder: `rm -r a/b a` succeeds only in that order, and `chmod u=g,g=o f f` applies twice.

| way to tell which changes can go at once | |
|---|---|
| All of them | The outcome of such lines would be a race |
| Those with one parent, by their text | It needs no look-up, but `find` gives only about ten in a row |
| **Look each up first** | Built. A run goes on while each path is reached with no link or `..`, and no file is another or inside another. Any other path, or a missing one, is taken alone |

The look-up only sorts the paths. Each change is made just as before, with its own look-ups and guards, so a wrong sorting can cost an order but no right.
After a failure that ends the command, as at a read-only grid, up to 255 later paths may have been done.

## The order is kept by default

The same outcome is not enough, since others watch. `mv data DONE /out` could show the marker first, and `rm -r out out.lock` could free the lock and then delete what its next holder wrote.
0.4.0 did neither. So changes go at once only with `--any-order`, which the purge in `find`'s help has. The times for changes to many paths, here and in 740, are with it; without it they are those from before.

## Walks

`find`, `ls -R` and `sum -r` print in order, so they cannot fork as `du` does. `Dir.ListingAhead` keeps the directories that have been seen and not reached, sorted by path, and fetches the first 128.
A plain budget was rejected on paper: the top's far subdirectories would fill it, and the near ones below them would get none. So the window is by order, and the budget is eight times as large.
A listing that failed, or is ten seconds old, is asked for again at its turn, and one that the walk passes over is dropped.

`find -single-site` and `-xattr` also asked about each file in turn. A test now sends its question and says no; the file waits in a queue of 256, and is tested again with the answer. So only the tests that an expression reaches are asked, as before.

## What each change gains

Seconds, by 740's method, with no builds beside it. Old (c5d9d56f) and new ran in turn, three times. Each row rests on the one change that it names, though the new build had a few others, to servers.
The last column is one run of 12e80cd7, which has [the fixes](790-breaking-many-paths-and-relays-lanes.md) and takes `--any-order`.

| change | cell | old | new | with the fixes |
|---|---|--:|--:|--:|
| look-ups at once | `twinfs cp` of 1,000 named files, in | 12.2; 12.1; 12.5 | 1.10; 0.89; 1.15 | 1.25 |
| | out | 3.07; 2.92; 2.61 | 1.16; 0.94; 1.00 | 1.17 |
| | within the grid | 16.2; 14.9; 13.6 | 1.84; 1.50; 1.85 | 1.55 |
| | `stat` | 24.0; 22.8; 24.4 | 1.06; 0.67; 0.82 | 1.06 |
| | `ls -l` | 27.8; 24.7; 25.9 | 1.21; 0.95; 1.06 | 1.22 |
| and changes, with `--any-order` | `chmod` | 41.7; 39.8; 39.6 | 1.27; 0.81; 1.12 | 0.95 |
| | `mv` | 32.1; 30.2; 31.8 | 1.53; 1.32; 1.61 | 1.72 |
| | `find` into `xargs twinfs rm` | 41.9; 39.4; 41.1 | 1.30; 0.89; 1.38 | 1.30 |
| listing ahead | `twinfs find`, the tree | 1.78; 1.62; 1.62 | 0.22; 0.18; 0.23 | 0.23 |
| | the deep tree | 15.3; 14.9; 15.7 | 0.82; 0.83; 0.87 | 0.85 |
| | with `-atime` | 14.5; 14.6; 15.7 | 0.65; 0.66; 0.73 | 0.67 |
| and questions at once | with `-single-site`, one run | 142 | 1.97 | 1.26 |
| 64 files at once, for 8; [since undone](799-the-gate-on-0.5.0.md) | WebDAV's `COPY` of the tree | 4.93; 4.50; 4.44 | 1.09; 0.76; 1.22 | 1.31 |
| four reads ahead at the mount | `twinfs cp` of 700 MB, out | 4.37; 2.80; 3.84 | 1.44; 1.69; 1.83 | 1.94 |
| a small file is at hand | Go, 40 puts from files | 1.95; 1.92; 1.93 | 1.18; 1.17; 1.08 | 1.08 |
| | 40 copies | 2.85; 2.82; 2.89 | 2.19; 2.16; 1.96 | 2.00 |
| both look-ups at once | Go, 40 renames | 1.56; 1.55; 1.56 | 1.24; 1.19; 1.11 | 1.14 |
| the stores copy | Go, a put of 700 MB from the grid | 2.44; 2.69; 2.12 | 1.64; 1.70; 1.40 | 1.72 |

The driver links the Go package, so the old figures for Go need a driver that was built at the old commit. An open through `FS` now rides on its look-up; that was not timed.

**Tried and dropped:** having `twinfs warm` list eight directories at once gave 4.1 s for 5.6, in one run each, which is within the noise.

## What is left

| gap | what stands in the way |
|---|---|
| A log that is opened for each line takes five trips on a mount | Counted: an open, a lease on the range, and the save, one after another. The open could bring the lease, which is a change of the protocol |
| One command on one file takes 65 to 90 ms | About 30 is the program's start, spread over many libraries. The rest is look-ups in turn |
| 1,000 named paths still take a second | Each costs the command about 0.6 ms of processor. It reads the table of mounts about three times for each, which is the likely part; that was not profiled |
| S3 copies or renames 700 MB in 3 s, where WebDAV copies it in 1.3 | Its ETag is an MD5, so the gateway reads every byte. The source's record could be copied, but its owner can have put anything there |
| rclone lists 50,000 names through WebDAV in 4 s | curl has the same answer in 1.3. The rest is the client's |
| `fs.WalkDir` in Go takes two trips for each directory | `ListingAhead` saves one of them, and both for a walk by `Entry` |
| `twinfs cat`, `du`, `mkdir` and `warm --centre` take their paths in turn, and `ls -l` and `find --json` read each symbolic link in turn | Nothing. They were not timed |

## As people type them

About 90 lines were tried on the new commands, with units, capitals, spaces and other tools' spellings. Two were misread in silence, and are now refused: `share --remove a --remove b` ended only the last share (likewise `--with`), and `find -perm +200` matched that mode alone.
`immutable off --keep 0d` was refused though `0` was not. Several errors now say what to write. None of these commands parses a file.
