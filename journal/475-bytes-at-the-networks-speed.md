# 475. Bytes at the network's speed

*2027-01-10.* With Linux's default TCP, packets of 1,500 bytes and one lost in 10,000, a centre saved at about 20 MB/s.
This entry has the whole result. The decisions are in [476](476-one-route.md), [477](477-fast-untuned.md), [478](478-lanes.md), [479](479-fewer-passes-over-a-byte.md) and [480](480-blocks-with-holes.md).

## Before and after

A centre's mount is 9 ms from its first store, and that is 9 ms from the second. Each site is a network namespace, and real packets cross a delay line that drops some.
Stores and spool are in memory. It ran on a quiet machine of 32 AMD cores, with 581bf2df and this change in turn, three times each. Every byte was compared.
Cells are the median and the range. *Stock* is CUBIC, default buffers and slow start after idling, at 0.01% loss, with processes run by root. *Locked* also refuses them BBR and forced buffers.

| packet, TCP | | one stream written, MB/s | read | 27 MB saved, ms | read |
|---|---|--:|--:|--:|--:|
| 9000, stock | before | 201 (184–208) | 486 (435–549) | 298 (230–442) | 106 (100–118) |
| | after | **507** (490–514) | **990** (920–1,051) | **98** (98–99) | 81 (78–82) |
| | goal | 500 | 1,100 | 90 | 50 |
| 9000, locked | before | 191 (125–220) | 607 (524–726) | 300 (283–325) | 100 (99–108) |
| | after | 523 (502–541) | 820 (749–908) | 109 (96–114) | 87 (81–93) |
| 1500, stock | before | 21 (18–21) | 106 (59–135) | 1,817 (1,733–1,990) | 535 (456–595) |
| | after | **250** (229–251) | 453 (449–466) | 135 (129–136) | 114 (110–122) |
| | goal | 200 | | | |
| 1500, locked | before | 28 (25–38) | 97 (80–284) | 1,553 (1,546–1,677) | 588 (211–708) |
| | after | 231 (214–255) | 114 (112–299) | 172 (165–209) | 191 (162–221) |
| 65000, tuned, no loss | before | 652 (238–660) | 1,128 (1,078–1,157) | 113 (111–131) | 82 (80–82) |
| | after | 669 (382–686) | 1,116 (1,076–1,188) | 92 (91–103) | 76 (76–77) |
| | goal | 1,200 | 2,000 | | |

Each side's first tuned write was its machine's first use of that much memory, and was slow.
After a pause of 0.6 s, at 9000 and stock, 256 KiB took 43 ms and now 30; 1 MiB took 44 and now 28.

| processor-seconds a GB, mount and stores, tuned | before | after | goal |
|---|--:|--:|--:|
| 27 MB files: write; read | 10.5; 4.1 | 9.1; 3.7 | 4.5; 2.0 |
| one stream | 10.8; 4.3 | 10.1; 3.9 | |

**So TCP is no longer what limits a write, and the processor's goals are far off.** The goals were set on an Intel machine, where the old code cost 8.6 and 3.6.
One stream at 9000 bytes and stock now costs more: 11.6 s/GB, for 10.9.

## Each change by itself

This is 9000 and stock, with each change added to those above it, in three rounds. But it had only **four cores of a busy machine,** which the delay line shared.
So from BBR on the processors were the limit, and most differences are noise. It shows BBR's gain and the hash's. It does not show that counted buffers pay, and lanes slowed a write here. Repeat it on a quiet machine.

| | one stream written, MB/s | read | 27 MB saved, ms | read | s/GB: 27 MB saved | stream read |
|---|--:|--:|--:|--:|--:|--:|
| before | 170 (160–190) | 328 (182–331) | 274 (249–304) | 134 (128–146) | 11.0 | 4.8 |
| one route | 143 (103–190) | 324 (263–401) | 288 (245–299) | 103 (99–165) | 11.6 | 4.8 |
| BBR and buffers | 202 (185–204) | 363 (338–406) | 190 (185–196) | 100 (77–102) | 10.6 | 5.0 |
| lanes | 157 (152–158) | 385 (377–385) | 202 (194–223) | 101 (99–103) | 10.9 | 4.4 |
| a wide first window | 181 (170–183) | 433 (412–491) | 211 (178–213) | 98 (94–100) | 11.5 | 3.7 |
| one hash | 182 (174–193) | 472 (452–481) | 180 (178–201) | 95 (95–98) | 9.6 | 3.4 |
| counted buffers | 185 (171–207) | 395 (392–463) | 210 (197–212) | 101 (96–101) | 10.3 | 4.2 |
| 32 MiB in memory | 181 (181–200) | 448 (384–481) | 187 (184–188) | 102 (101–106) | 9.1 | 3.5 |

## Unsaved bytes have a package

Buffers, their uploads, their moves and the shares of the spool were four files of `client/files`, and reached into its handles.
They are now `client/files/unsaved`, which knows nothing of files. It reaches back by two small things: an `Access`, which gives grants, and an `Owner`, which is asked to give a buffer up.

The thresholds of size are variables in `base/sizes`, and half of the simulation's seeds shrink them. Options would have had to pass through the mount, the Go client, the gateways and the stores, for one caller that is a process of its own.
Three bugs are planted on the path. Of seeds 1 to 6, only 3 and 6 shrink.

| planted bug | seed 3 | seed 6 |
|---|---|---|
| `hashed-out-of-order` | found | found |
| `evicted-before-it-is-stored` | found | missed |
| `lane-keeps-the-senders-buffer` | found; missed once buffers were counted | found |

At first neither seed found the second: any fault in the half minute before excused a failed save, and that was nearly always so. Now only a fault that allows refusals does.

Seeds 1 to 32 failed once. In seed 25 a surplus copy's deletion was ordered 5 ms before the site's other disk was swapped, and was synced after. The judge took that for the loss of a last copy, and now looks at what was written.

## What is done, and what is not

**Done:** the package, and its simulation; one route, though a crowd still takes it for small saves; BBR, buffers and their report; lanes both ways; one hash for a forwarded upload; counted buffers from the mount's memory to the second store; both gaps in the checksums; reading ahead in a patched file.

**Not done:**
- The tuned rates, the processor's goals, and reads of 27 MB. Nothing was run on separate machines. The storms' tests pass, but no storm was timed, and the pacer was not tried at ten times the rate.
- A tree hash; answering a `write` before it is spooled; plain frames in place of gRPC.
- Lanes for the journal, for a relay's fetches, and for one long read, as when a store copies a blob. Repeating a late upload at another store.
- A list of ranges in one request, and so compaction, strided readers, and what an open file pins.
- Copies within the grid, a hot blob served by both sites, and the mount's cache that outgrew its limit.
- The simulation still makes no direct writes, and `deploy/package/try.sh` was not run with the two new files.
- No run had a mixture of releases. Lanes, the forwarded digest and large named blobs wait for protocol 7's retirement, and only unit tests show that.

**Next:** run all of `.ci/run`, since only some of the whole-grid tests have been. Then profile one stream on the tuned path. It did not get faster, though it lost a hash and several copies, so its limit is elsewhere.
The suspects are the mount's `write`, which spools before it answers, and the first store's one goroutine, which decodes, sums twice and writes. Then widen the first window of reading ahead, which by counting costs a file of 27 MB three round trips.
