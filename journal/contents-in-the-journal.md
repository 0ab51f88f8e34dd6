# Small contents go inline in the journal while that is affordable

Sent to the stores first, a save takes two round trips. If its bytes go inline in the record it takes one, but
they are written to four journals and later to two stores, and cross the link three times. Both paths are
kept, and `inline_bytes=0` turns the first off. The question was where to switch.

All figures are single runs of 3 or 4 s on a 32-core virtual machine, with every node on one disk, a 9 ms
round trip, and census sizes up to 64 KiB (12.6 KB on average). Runs differ by a third near saturation.

| | stores first | all in the journal |
|---|---|---|
| one writer, p50, lease site and other site | 23.8 and 33.5 ms | 12.8 and 22.4 ms |
| 10,000 files/s offered: achieved | 9,689 | 8,687 |
| link bytes a file | 13.7 KB | 39 KB |
| bytes written to disk a file | 29 KB | 105 KB |
| processor time a file: primary, three followers, stores | 196, 199, 547 µs | 567, 502, 352 µs |
| burst of 4 KiB files, 512 writers | 10,694 files/s | 11,889 to 12,728 |

**The first guess was a fixed ration** of 16 MiB/s for the smallest saves (commit f4bf08f). But stores
first takes 23.8 ms on an idle grid, so a p99 of 27 ms needs nearly every save to go inline. The *admission control*, which
sets the size limit, now lets all go inline up to 48 MiB/s. Beyond that it keeps a quarter of the rate for the
smallest, as the disk cannot take more. It also narrows when destaging lags, when the link is full, or when
even the quickest commits show a queue. Admission control shuts when a site that saves must reach has no store
with room, so `ENOSPC` comes as before, and the catalog refuses more than 256 MiB undestaged.

| offered, 4 mounts, 64 directories | p50 | p99 | path |
|---|---|---|---|
| 1,000 files/s | 14.4 ms | 21.8 ms | all go inline |
| 2,000 | 15.1 | 26.0 | all go inline |
| 3,000 | 15.2 | 28.7 | all go inline |
| 5,000 | 17.8 | 38.9 | rationed |
| 7,000 | 24.5 | 55.5 | rationed |
| 10,000 | 37.0 | 181 (54 to 75 after the first second) | rationed |
| 10,000, data folders in memory | 26.4 | 87 (39 to 44) | rationed |

## What limits it

At 10,000 files a second the grid's processes use 21 cores, 2.1 ms a file, of which the mounts take
0.9 ms. Each file is seven calls from the kernel, and system calls are a third of a mount's profile. With
every save in the journal the limit is the sequencer, at 62 µs a file, a third of it destaging. A save's reply
now leaves out the layout, and destaging looks up its keys beforehand. That took the burst from 11,165 to
12,728 files a second in single runs, which is near the noise.

Tried, with little to show:

- A millisecond between records while several are in flight. At 3,000 files a second the four metadata
  servers used a fifth less processor time, so it is kept. At 10,000 it gained 0 to 5%.
- Sending a mount's uploads to one store for 20 ms at a time: 0 to 4% more. A millisecond between batches
  of uploads: worse.
- `GOMAXPROCS` of 6: a sixth less processor time, and a worse p99.

Not built: destaging from the far site's own journal, which would spare one crossing of the link in three.

## A failure is less often clean

A save that is cut off on its way to the stores fails with `EROFS`, having changed nothing. One that goes inline
reaches the primary at once, so the same cut gives `EIO`: the client cannot know that it never crossed.

**Later.** Riding became [cheaper](applying-in-bulk.md), and the ration four times as large.
