# 232. Middling saves

*2027-01-08.*

**Problem.** From a centre, 256 KiB took 4.9 round trips and 2 MiB took 6.9. The floor is 2, if the centre sends each byte once. Above 256 KiB the far site paid a second trip.

| change | trips that it saves, by counting |
|---|---|
| [Receipts go to the primary](095-receipts-go-to-the-primary.md) for streams of up to 8 MiB too. The blob is named as its upload begins, and the buffer keeps a running checksum. | 1 at the far site; with the next row, 1.5 at a centre |
| A centre starts such a blob at the site without the primary, whichever it prefers. The last receipt is then made beside the primary. | 0.5 of those |
| A client's sole upload to a store sends its first 2 MiB unasked, or as much as that store last allowed. | 1 at a centre |
| No store is asked how busy it is for 8 MiB or less. The limit was 4. | 1 at a centre, from 4 to 8 MiB |

They were timed only together, and with [entry 231](231-commits-from-a-centre.md), which gives every row 0.5 at a centre. Nothing durable changes: the primary numbers no save until it has both receipts.

**Measured** on a quiet machine of 32 cores, at 9 ms, in three alternating runs: one writer's median trips, and the worst run in brackets. The centre prefers the primary's site. The host was busy in the first run of the old build.

| | primary's site: before | after | other site: before | after | centre: before | after | goals |
|---|---|---|---|---|---|---|---|
| 4 KiB | 1.47 (1.50) | 1.36 (1.53) | 1.49 (1.78) | 1.34 (1.55) | 2.53 (2.86) | **1.86** (1.97) | 1.25, 1.25, 1.8 |
| 256 KiB | 2.82 (4.43) | 2.83 (3.11) | 1.70 (3.71) | 1.76 (2.08) | 4.88 (5.28) | **2.79** (3.11) | 1.7, 1.6, 2.6 |
| 2 MiB | 3.94 (6.31) | 3.95 (4.19) | 3.94 (6.88) | **2.67** (2.72) | 6.94 (9.42) | **3.67** (3.71) | 2.9, 2.6, 3.8 |
| 8 MB | 6.33 (9.79) | 6.32 (6.45) | 6.23 (10.14) | **5.07** (5.24) | 10.58 (13.09) | **6.33** (6.37) | |

Only the bold cells changed beyond the noise, and only 2 MiB at a centre meets its goal.

Many writers at a centre gain nothing while four busy cores are the limit. In files a second, before and after: 32 writers of 700 kB made 101 and 150, then 128 and 133.
Twelve writers of 5 MB made 33 (32 to 43), then 32 (27 to 36), in five runs each. That cannot rule out a small loss.

**Costs.**
- Centres' middling files all enter at one site, and cross the link one way. A client whose last upload was over 8 MiB keeps to its preference, so checkpoints still use both directions.
- A close in the first moment of a cut gets `EIO` where it got `EROFS`, as smaller ones did already.
- If the receipts take over 100 ms, the primary refuses one request, and the save goes the old way. The upload runs on meanwhile.

**Rejected,** by reasoning.
- *One put for up to 4 MiB.* Nothing would leave until the close, and each hop would wait for the whole.
- *A head start for every upload.* One user's 256 uploads, waiting for their turns, would leave 512 MiB in a store's memory, and be cut off.

**Wrong guess.** Pacing was suspected of much of the 15 ms that 2 MiB takes beyond its trips. With `pace=false` the medians were 3.88, 2.72 and 3.66: no better.

**Not built: the primary's site.** There the bytes cross, the receipt returns, and only then does the record set out, so it keeps its step at 64 KiB. Only [staging](096-staged-saves.md) removes that for every size.
Letting 256 KiB go inline under a light load should give about 1.5. It needs `catalog.MaxInline` raised behind the gate, as 0.2.0 cannot page such a layout, and a larger charge for each read's reply.
Admission control must also count those saves apart, or they would push the small ones out.
