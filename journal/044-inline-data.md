# 44. Inline data: small contents in the journal, admission control and destaging

*2027-01-04.*

## Small contents go inline in the journal while that is affordable (2027-01-04)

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

### What limits it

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

### A failure is less often clean

A save that is cut off on its way to the stores fails with `EROFS`, having changed nothing. One that goes inline
reaches the primary at once, so the same cut gives `EIO`: the client cannot know that it never crossed.

**Later.** Riding became [cheaper](044-inline-data.md), and the ration four times as large.

## Making it cheap to go inline in the journal (2027-01-04)

A p99 of three round trips needs nearly every small file [to go inline in the journal](044-inline-data.md), and going inline
was rationed above 48 MiB/s, about 3,700 files a second. We had blamed the disk. A test of the disk alone, with four
journals at 130 MB/s and six stores' writes beside them, gave waits of 1.5 ms at the median and 13 at p99: tight, but not
the limit. Timing each stage showed saves waiting for the sequencer instead, and for processors.

Figures are single runs on 32 cores that other work shared, so only large differences mean anything.

| what was found | what was done | what came of it |
|---|---|---|
| Contents went into Pebble's memtable on four servers, and were deleted 50 ms later. | Records gather for up to 32 MiB or half a second, and Pebble gets their net effect. | Pebble's time at two followers fell from 45 to 24 µs a file, but gathering took 13 of that back. |
| A journal file was filled with zeros before use, and only four were kept for reuse. | All are kept, and a journal that is growing fast gets no zeros. | With the row above, 85 KB written for each file, from 105. Six copies are 76. |
| A store ran three goroutines for each file that it settled and passed on. | The primary sends each store a batch, which is one write. The bytes still cross the link once. | The stores' time fell from 253 to 187 µs a file. |
| Settling 256 files was one transaction, with saves behind it. | 64 at a time. | Not measured apart. |
| A quarter of the sequencer's time went on proving keys absent. | A creation's two keys are read first, on its stream. | With the next row, the burst went from 15,100 to 20,200 files a second. |
| The primary collected garbage six times a second. | Metadata servers let 320 MiB build up, not 96. | p99 at 10,000 a second fell from 129 to 52 ms in one pair of runs. It costs that memory. |
| One slow tick halved the inline limit, and the saves turned away then took two round trips. | Commits must be slow for 100 ms first. | Not measured apart. |

The code before these is at c64426a. With [fewer wakings](051-thread-wake-ups.md), they let the ration rise to 192 MiB/s.

Two more choices were reasoned, and not measured apart:

- **Settling is not paced.** A new grid's pacer started at 32 MB/s, and we suspected it of holding settling back and so narrowing the
  admission control. Admission control has already fitted those bytes to the link. But after a far store's absence a backlog may cross at once.
- **A read goes to the near server with the fewest calls in flight,** not to each in turn, which keeps look-ups from behind saves.

### That was too much for a slow disk

With the disk held to 400 MB/s, 10,000 files offered a second then gave 5,839, with a p99 of 3.6 s. The old ration gave
9,574 and 233 ms. Admission control watched the quickest commit, and a throttled disk stalls in fits with quick commits between.

So admission control now learns. When the average commit is 20 ms late, the stores would be no slower, and admission control cuts the rate
to 60% of what went inline. The rate recovers by 4% a second. On the same disk that gave 9,818 a second, and p99 was 571 ms: one
stall of about a second, which then drained. A grid whose disks are known to be slow can set `inline_rate` and never meet
that stall.

### Wrong guesses

- That applying in bulk would be the large gain. By itself it changed the grid's processor time by under 2%.
- That reading keys ahead always helps. The cache of rows spared any row that had been used, so a used "absent" row kept the
  next one out. Absent rows are no longer spared.

### Reasoned, and not built

- **Uploading and committing side by side** would write each byte twice, not six times. But a commit could then name bytes
  that never arrive, so readers would have to wait on it, and a failover would have to ask the stores and undo it.
- **Contents in one journal at each site,** not both. A standby could then be in sync and lack a saved file.
- **Telling a far writer of its commit from its own site** would take its save from two round trips to one. The primary would
  then no longer know what is committed, and its reads would have to wait as a follower's do.

## Blobs that never destage (2027-01-04)

One run of `twinfs check` ended with seven small files still in the journal. Its logs are gone, and its seed has passed
since, so the cause is not known. Seven is about one batch at that load.

Reading the queue's cursors, catch-up by index and by whole copy, and the lives of stores found nothing. Nor did 600 seeds of
random failovers, changes of mode, and dead, full, drained and wiped stores, against the real repairer. But three ways for a
blob to stay there were found:

- **An order that is never answered.** Commands have no time limit, so that a slow link is no fault, and a store is given
  up only if it fails pings. One stuck order kept its batch claimed for the primary's whole term, while later batches
  passed it. That fits what was seen, though nothing was found that would stick. Orders to destage now get 10 s. A fixed limit
  would starve a very slow link, so it doubles each time that it is met. Each time is logged.
- **Memory shared with repair.** At a store, destaging queued behind large copies, which go at the link's lowest priority.
  It now has its own. Reasoned, not measured.
- **Enough copies, but not the ones wanted.** A blob whose copy was on a draining store, with no other to be had, was never
  looked at again by the rule that lets the bytes go.

One way is intended: a blob that was saved at both sites stays in the journal while either is away.
