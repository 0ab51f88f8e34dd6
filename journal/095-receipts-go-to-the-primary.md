# 95. The stores send their receipts straight to the primary

*2027-01-05.*

**Problem.** A save that cannot [go inline in the journal](044-inline-data.md) took two round trips and more: 26 ms for 256 KiB at 9 ms.
From the far site, half of that is needless. The bytes cross to the primary's site, the receipt crosses back, and the client sends it across again.

**Design.** A client away from the primary sends its save at the same moment as the bytes, and each store sends its receipt to the primary.
The primary keeps the save unnumbered until it has two (`meta/receipts`), and then runs it like any other. So nothing durable is ever in doubt,
nothing on disk changes its format, and it serves any change of up to 256 KiB, not only a new file's. If the receipts take over 100 ms, the save is
refused, having changed nothing, and is sent again with the client's own receipts.

| round trips, by counting | primary's site | other site | a centre that prefers the primary's site | one that prefers the other |
|---|---|---|---|---|
| contents first, then the save | 2 | 2 | 4 | 4 |
| receipts to the primary | 2 | **1** | 3 | **2.5** |
| [staged](096-staged-saves.md) | 1 | 1 | 2 | 2 |

Only the cases in bold use it. At the primary's site it gains nothing, and would turn some clean `EROFS` into `EIO`. A client does not know
that it is at a centre, so one that prefers the primary's site misses its gain.

**Measured** on 32 cores, with three runs each: the median of their p50s for one writer at the other site, and their range.

| ms | 4 KiB | 64 KiB | 256 KiB | an append with `fsync` |
|---|---|---|---|---|
| before | 12.3 | 13.5 | 26.1 (26.0 to 27.7) | 11.4 |
| **for what cannot go inline** | 12.2 | 12.8 | **16.1** (15.7 to 16.3) | 11.7 |
| for all of the far site's saves | 13.7 | 14.5 | 16.4 | 13.1 |

The last row takes half of the files out of the journal, and so cuts a file's bytes on the link from 3.6 to 2.1 times its size. But it is slower,
and at 3,000 files a second it takes a third more processor time, so small saves still go inline. Under load, with files up to 64 KiB, the kept row cannot be told from the first. (One run of the first
fell behind at 10,000 files a second, while the machine's host was busy.)

From a centre, 256 KiB took 30 ms if it preferred the other site, and 45 if the primary's, in two runs on a busy machine.

**What to watch.**
- A stall of over 100 ms in a store costs the save one more commit, or two if it carried its file's creation.
- Later changes can pass a save while it waits. A shared view sends one save at a time, and saves before it changes names or attributes. But
  the caller of a private view can give up and save something newer, so the Go client and the gateway keep the plain path.
- A waiting save may carry its file's creation, which the end of a hold waits for. That is why the wait is so short.
- Receipts are taken only on the stream of a store whose heartbeat this primary has accepted, and waiting for one does not use it up.
  Otherwise a client could spoil others' saves by guessing their blobs' names.
