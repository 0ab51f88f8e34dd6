# 96. Staged saves were measured, and not kept

*2027-01-05.*

**Problem.** [Contents in the journal](044-inline-data.md) give a small save one round trip, but write each byte six times and
send it over the link three times. CockroachDB's parallel commit promises the same trip without that. The client sends the bytes to the stores and the
save to the primary at once. The record is committed as *staged*, `close` returns when the client has both answers, and a later record confirms it.

**What was built** is only the half that runs when nothing fails, to see whether the other half would pay. It is in the commit "Stage saves when nothing
fails, as an experiment", with the script for these figures. It is not sound: readers do not wait, and a save that loses its receipts is never decided.
So its costs are a lower bound.

**Measured** with every node on one machine of 32 cores, at 9 ms, in three alternating runs. Loads are census sizes up to 64 KiB, from four mounts at both
sites, each in its own directories, for 4 to 6 s. The costs include destaging. Both columns have [receipts to the primary](095-receipts-go-to-the-primary.md).

| | in the journal | staged |
|---|---|---|
| one writer at the primary's site, p50: 4 KiB | **12.1 ms** | 13.3 |
| 64 KiB | **12.8** | 13.7 |
| 256 KiB | 26.2 | **15.9** |
| an append with `fsync`, which cannot be staged | **11.4** | 22.8 |
| at the other site: the same four | **12.2**, **12.8**, 16.1, **11.7** | 13.0, 13.5, 15.8, 13.1 |
| at a centre that prefers the primary's site | **21.6**, 22.9, 44.5, **20.8** | 22.5, 23.2, **24.9**, 32.2 |
| 3,000 files a second: p99 of each run | 27, 24, 24 ms | 28, 24, 24 |
| processor time a file, in nodes and mounts | **2.6 ms** | 4.0 |
| 10,000 files a second: p50 of each run | **22, 21, 19 ms** | 25, 27, 23 |
| p99 | **71, 40, 45 ms** | 74, 78, 84 |
| processor time a file | **1.56 ms** | 1.86 |
| bytes written, over the file's size | 7.1 | **2.5** |
| bytes on the link, likewise | 3.6 | **1.1** |
| flat out | 10,800 to 11,600 a second | 10,900 to 11,400 |

**The choice is the journal.** The main job is judged by the p99 of small saves, and there even the lower bound is no better at 3,000 files a second, and worse at 10,000.
The likely reason is that a staged file has its own messages to and from two stores, where going inline shares a record with its neighbours and destages in bulk.
That was not profiled. Staging wins clearly on disk and link, and for 64 to 256 KiB. But when disks or link run short admission control already
sends saves to the stores, at the price of a trip at the primary's site, and of none at the other.

**What would reopen it:** a run on separate machines. There the stores have processors of their own, while all that goes inline passes through the primary.
That run [was made later](#later-on-separate-machines).

**The half that was not built:**
- Whoever needs a staged file's size or bytes must wait, and no cache may keep it.
- Stores must find a copy by its blob's name, with no primary, since a record made in advance cannot have the serial. They must also be able to promise never to give a receipt.
- After a failover, or a client's silence, the primary must ask the stores, and keep the save, discard it, or report that it cannot tell. A discard undoes size, quota and outcome.
- Stale reads, backups, salvage and `fsck` all meet staged saves.

**Simpler ways that do not work.**

| way | why not |
|---|---|
| A follower acknowledges a record only once its site's store has the bytes. | One slow store, or one client that sends nothing, stops every commit. And a new primary commits its whole journal, acknowledged or not. |
| Commit with the near receipt, and let the client wait for the far one. | Others can read the file before it is safe. If the site then dies, what they read gives `EIO`. |
| Keep the save unnumbered until the receipts come. | It is sound, and [kept](095-receipts-go-to-the-primary.md). But at the primary's site the bytes cross, the receipt returns, and only then does the record set out. |

**Wrong guess.** Earlier figures had the stores' path a third cheaper in processor time than going inline, so staging was expected to be cheaper too.
Those figures are from before going inline was [applied in bulk](044-inline-data.md).

## Later: on separate machines

The experiment's commit (2c98521) ran both ways on sixteen machines, three times each and in turn, on a new grid each time. The primary had 8 cores, the other metadata servers
and the six stores 4, and six writers 6. Half were at each site, 9 ms apart. Each writer had one mount, and 256 callers in its own directories. The loads followed one another, for 6 to 8 s each,
and every file was read back. The network is tunnels in user space, which use the machines' processors. [Every run](results/save-paths-machines.csv).

| each run; times are of the median writer | in the journal | staged |
|---|---|---|
| 4,000 files a second: p99, ms | 164, 152, 40 | **38, 33, 29** |
| 10,000 a second: p99 | 66, 78, 98 | 87, 68, 108 |
| 20,000 a second: p99 | **181, 277, 266** | 480, 735, 324 |
| flat out, files a second | **19,800, 18,700, 19,800** | 18,300, 18,300, 18,600 |
| ... the primary's cores | 3.3 to 3.4 | **2.5 to 2.6** |
| p99 of a bare message across the link, synced and answered | 14 to 18 | 13 to 24 |

**Staging wins at the lightest load, ties at 10,000, and loses above.** Its median at 4,000 was also lower: 17 to 20 ms against 20 to 29. Neither way held 27 ms at any of these rates.

- With contents in the journal, the slowest saves mostly waited for the other metadata servers. That load always came first, on a grid 14 s old, so we cannot tell
  a stall of a young server from a cost of that rate. The later build 6b4991f did the same: 120 to 150 ms at 4,000, and then 46 to 60 at 10,000.
- Staged saves' slowest waited 41 and 53 ms for the sequencer in two runs of three. It has a save and then a confirmation to run for each file.
- From 10,000 a second the stores were nearly as busy either way. So admission control was already sending many saves to them, and the left column is then a mixture.

**The journal stays, but the case is closer than on one machine.** The staged figures are a lower bound, and the missing half would add a way for a new file to give `EIO`.
That is too much to pay for a gain at one load that meets no goal of time. A grid whose link or disks are the scarce thing would still be better served by staging.
