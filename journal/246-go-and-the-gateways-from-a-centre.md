# 246. Go, the commands and the gateways, from a centre

## The problem

Only the mount had been timed from a centre. This times the other ways in, on the lab at 9 ms, with random bytes at a path four names deep. Every read was checked. HTTP clients were put a trip from their gateway by a delaying proxy.

The whole grid had four cores of a machine whose load was 60 to 150. So the counts of trips are high, and the rates are bound by the processor. Each row is one run; times are medians of 21, in trips.

| before: save / read | 3 KB | 700 KB | 5 MB | 3 KB, 32 at once, a second | 190 MB, MB/s |
|---|---|---|---|---|---|
| Go | **12.1** / 4.9 | 12.0 / 13.3 | 13.3 / 8.2 | 419 / 982 | 282 / 553 |
| WebDAV, HTTP/1.1 | 2.9 / 1.5 | 5.2 / 2.0 | 7.0 / 3.1 | 1,025 / 2,075 | 209 / 370 |
| WebDAV, HTTP/2 | 3.0 / 1.5 | 5.1 / 1.8 | 10.8 / 4.7 | 932 / 2,045 | **87** / 243 |
| ... at the far site | 2.9 / 1.6 | 5.8 / 2.4 | 11.2 / 4.1 | 816 / 1,831 | 88 / 239 |
| S3 | 2.9 / 1.7 | 5.1 / 2.0 | 8.0 / 3.5 | 868 / 1,777 | 183 / 378 |
| ... at the far site | 3.2 / 1.7 | 5.7 / 2.1 | 9.2 / 3.6 | 647 / 1,489 | 148 / 341 |
| `twinfs cp` on a mount's path, once, with its start | **24** / 25 | 19 / 23 | 22 / 23 | 905 / 1,229, for a tree of 1,000 | 211 / 127 |

For a small file the floors are 2 and 1 through a gateway. For Go they are 2.5 and 2: a look-up, and then a commit or a store.

## The changes

**A put from Go** made five look-ups in turn, or six over an old file: the directory, the last name, that name again, and the first two once more after the upload. Now the first two go at once.
Contents of up to 8 MiB that are already in memory skip the rest, which guard against a slow reader and a long upload in vain. So a refused `WriteFile` may now upload its bytes first.

**An open from Go** rides on its look-up, as a caching client's already did. A stale answer is asked for again the old way, so a cut-off site picks its generation as before, for one more trip.

The two share no path, so each column is one change's own gain. Old and new ran in turn, three times:

| Go | new 3 KB file | overwriting it | new 700 KB | saves a second | reading 3 KB | reads a second |
|---|---|---|---|---|---|---|
| before | 11.7, 9.7, 8.1 | 10.8, 11.4, 9.9 | 13.7, 14.6, 11.3 | 294, 262, 314 | 4.1, 4.4, 3.5 | 588, 732, 727 |
| after | 3.2, 3.8, 3.4 | 3.1, 3.7, 4.0 | 7.8, 10.0, 10.1 | 987, 705, 524 | 2.3, 2.7, 2.4 | 1,347, 1,172, 983 |

The large file showed no change beyond the noise.

**HTTP/2's window** was 1 MiB, which allows 116 MB/s at 9 ms. At 4 MiB, the most that `net/http` documents, one run gave 164 MB/s against 87. A connection whose upload is waiting can now hold 3 MiB more of the gateway's memory.

**`twinfs cp`** compared its destination's directory in three requests, and now in one. That was counted, and not timed.

## What is left

- One `twinfs cp` of one file is now the worst: about 40 ms to start under this load, and then its checks of the destination, one after another. They were not traced.
- A streamed put from Go still makes three or four look-ups in turn.
- Rejected without building it: sending a put with no look-up of its last name, and following a link only if it is refused. At a cut-off site, a put in an open directory would then end as unknown, where it is now refused.
- A gateway saves 700 KB in 5 trips. That was not looked into.
