# 537. Where the bytes stand

*2027-01-10.* This follows [journal 475](475-bytes-at-the-networks-speed.md), whose rig it uses. The decisions are in [530](530-lists-of-ranges.md) to [536](536-queued-direct-reads.md).

## Before and after

A centre's mount, 9 ms from each site, on real packets. Stores and spool are in memory, the reader's cache is 256 MiB, and every byte was compared.
It ran on a quiet virtual machine of 32 AMD cores, with 2c4be99c and 358f3c48 in turn, three times each. Cells are the median and the range. *Stock* loses one packet in 10,000.

| packet, TCP | | one stream written, MB/s | read | 27 MB saved, ms | read |
|---|---|--:|--:|--:|--:|
| 65000, tuned | before | 646 (609–663) | 1,119 (1,087–1,176) | 102 (101–106) | 57 (57–61) |
| | after | **842** (800–877) | **1,281** (1,233–1,339) | 92 (90–93) | 65 (63–65) |
| | goal | 1,200 | 2,000 | | |
| 9000, stock | before | 504 (496–506) | 948 (922–962) | 106 (105–108) | 80 (78–81) |
| | after | **581** (574–614) | **1,112** (1,053–1,189) | 98 (96–99) | 71 (67–73) |
| | goal | 500 | 1,100 | 90 | 50 |
| 1500, stock | before | 312 (308–330) | 531 (527–580) | 127 (124–132) | 100 (89–106) |
| | after | 272 (250–320) | 579 (278–601) | 137 (125–138) | 74 (69–77) |
| | goal | 200 | | | |

| processor-seconds a GB, mount and stores, tuned: write; read | before | after | the model | goal |
|---|--:|--:|--:|--:|
| 27 MB files | 9.3; 3.7 | 8.3; 3.3 | 5.5; 2.2 | 4.5; 2.0 |
| ... with the stores on disk, in an earlier comparison | 8.8; 4.0 | 7.6; 3.6 | | |
| one stream | 10.7; 4.2 | 9.6; 3.6 | 6.6; 2.5 | |

**Two cells got worse, and neither is explained:** the tuned read of 27 MB, and writes at 1,500 bytes. With the stores on disk that read went from 78 ms to 69.

## What stands in the way

*The model* is a bare mount and two stores, with TLS, checksums and BLAKE3, and no metadata, pacing, limits or cache. On this machine, in one run, it wrote 1,332 MB/s and read 1,790.
**So the goals for processor time, and the tuned read's, are beyond even the model here.** twinfs takes about one and a half times its processor time. This is one profile of a stream, which the profiler made a tenth dearer:

| s/GB, mount and stores | write | read |
|---|--:|--:|
| TCP in the kernel | 2.0 | 0.9 |
| files in memory: the spool and two copies; one copy | 1.9 | 0.3 |
| AES-GCM | 1.5 | 0.7 |
| BLAKE3 and CRC-32C | 1.1 | 0.1 |
| FUSE | 0.3 | 0.3 |
| copies in Go, most of them inside `crypto/tls` | 1.2 | 0.5 |
| waking and scheduling threads | 1.7 | 0.7 |
| the rest | 1.3 | 0.7 |

The first five rows are 6.8 and 2.2 by themselves. By the same profile, a program's one `write` at a time passes through about 0.75 s/GB of copying and summing, and its `read` through 0.55. That alone bounds a stream near the model's rates.

| one run of each, tuned | written, MB/s | read | 27 MB, s/GB: write; read | |
|---|--:|--:|--:|---|
| as it is | 842 | 1,281 | 8.3; 3.3 | |
| the pacer off | 902 | 1,275 | 8.1; 3.3 | so it is not the limit |
| `GOMAXPROCS=4` | 850 | 1,353 | 8.0; 3.2 | |
| everything on 8 cores | 529 | 1,124 | 7.4; 3.0 | |
| [a lane's reader woken once for each part](patches/537-low-water.patch) | 849 | 1,204 | 8.3; 3.2 | not kept |
| that, with parts of 1 MiB | 792 | 1,210 | 7.5; 3.3 | not kept: at 9000 and stock a save took 117 ms, for 98 |
| a cache of 2 GiB, as it first fills | 853 | 971 | 8.5; **6.2** | probably the first touch of a virtual machine's pages |

**A wrong guess.** On four cores of a busy machine, a written stream went from 10.3 s/GB to 6.4 when [lanes left gRPC](531-lanes-leave-grpc.md), and to 5.9 with the tree hash and the spool.
Most of that was the machine's load falling between the runs: AES itself had got a third quicker. The quiet machine shows 1.1 for all three together. What each gains by itself was not measured there.

## A storm

32 writers at a site saved files of up to 32 MiB over a link of 1 Gb/s, with packets of 9,000 bytes, stock TCP and 0.01% loss. A bystander saved 100 small files a second. One run of each, on four cores of a busy machine:

| | 2c4be99c | after |
|---|--:|--:|
| file data, Mbit/s | 858 | 924 |
| the bystander's median and p99, ms | 18; 95 | 18; 38 |

`BenchmarkAStormsPermits` has 64 stores ask for a link of 10 GB/s, and send nothing. They were given 9.97 and 10.00 GB/s. The coordinator and all of them together took 0.6 of a processor. No link of that rate was at hand.

## Not done

- **The journal's stream and a relay's fetches still have one connection each.** They take BBR and wide buffers where they may. With CUBIC locked they are as slow as [before](478-lanes.md), and that was not timed.
- Nothing ran on separate machines, so the share of plain TCP's rate there is not known.
- No run had a mixture of releases. Only unit tests show that lists, lanes and the tree hash wait for protocol 7's retirement.
