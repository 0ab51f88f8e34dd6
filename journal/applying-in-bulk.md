# Making it cheap to go inline in the journal

A p99 of three round trips needs nearly every small file [to go inline in the journal](contents-in-the-journal.md), and going inline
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

The code before these is at c64426a. With [fewer wakings](fewer-wakings.md), they let the ration rise to 192 MiB/s.

Two more choices were reasoned, and not measured apart:

- **Settling is not paced.** A new grid's pacer started at 32 MB/s, and we suspected it of holding settling back and so narrowing the
  admission control. Admission control has already fitted those bytes to the link. But after a far store's absence a backlog may cross at once.
- **A read goes to the near server with the fewest calls in flight,** not to each in turn, which keeps look-ups from behind saves.

## That was too much for a slow disk

With the disk held to 400 MB/s, 10,000 files offered a second then gave 5,839, with a p99 of 3.6 s. The old ration gave
9,574 and 233 ms. Admission control watched the quickest commit, and a throttled disk stalls in fits with quick commits between.

So admission control now learns. When the average commit is 20 ms late, the stores would be no slower, and admission control cuts the rate
to 60% of what went inline. The rate recovers by 4% a second. On the same disk that gave 9,818 a second, and p99 was 571 ms: one
stall of about a second, which then drained. A grid whose disks are known to be slow can set `inline_rate` and never meet
that stall.

## Wrong guesses

- That applying in bulk would be the large gain. By itself it changed the grid's processor time by under 2%.
- That reading keys ahead always helps. The cache of rows spared any row that had been used, so a used "absent" row kept the
  next one out. Absent rows are no longer spared.

## Reasoned, and not built

- **Uploading and committing side by side** would write each byte twice, not six times. But a commit could then name bytes
  that never arrive, so readers would have to wait on it, and a failover would have to ask the stores and undo it.
- **Contents in one journal at each site,** not both. A standby could then be in sync and lack a saved file.
- **Telling a far writer of its commit from its own site** would take its save from two round trips to one. The primary would
  then no longer know what is committed, and its reads would have to wait as a follower's do.
