# 66. The link on eight cores, with real packets and with loss

*2027-01-05.*

This is the series by which [pacing](039-pacing-the-link.md) and [its fixes](056-tails-on-a-full-link.md) were judged, on 4 January 2027.
**These are not figures of the present code:** [the benchmarks](170-benchmarks-up-to-0.2.0.md#the-link) repeat the main rows on that. Real packets,
1% loss, small files under live saves, and changes to repair's share were measured only here.

**Before** is the same build with `--set pace=false`, and **after** is 4381fb5. Each pair ran in turn, with a whole grid on
one 8-core virtual machine and its one disk. The three pairs ran on different machines, and all are shown, with misses in bold.
Where there are two, the third grid lost a port to another connection; one storm that did was run again. A link is named by its kind, Mbit/s and loss. *Relay* is `twinfs up`.
*Packets* is real TCP (BBR) between network namespaces, with 9,000-byte frames and a queue that drops beyond 10 ms; the
script does not set that up. Every byte was read back. No run had a failed save or a failover, unless a site was destroyed.

## A storm

64 writers save files of 8 to 64 MiB flat out, beginning them for 5 s. A bystander on another mount saves 100 files of 4 KiB a
second. The goals are 85% of the link, and a p99 of 27 ms, or 36 with 0.1% loss. At 1% there is none.

| link | file data before, % | after | bystander's p99 before, ms | after |
|---|---|---|---|---|
| relay, 500, 0% | 97 / 97 / 97 | 96 / 97 / 96 | 72 / 73 / 75 | 19 / 18 / 19 |
| relay, 500, 0.1% | 97 / 97 / 97 | 92 / 95 / 94 | 56 / 63 / 58 | **36.2** / 31 / 33 |
| relay, 500, 1% | 94 / 94 / 94 | 85 / 82 / 86 | 187 / 164 / 198 | 93 / 170 / 75 |
| relay, 2,000, 0% | 98 / 98 / 98 | 93 / 95 / 95 | 82 / 73 / 85 | **29** / 25 / **37** |
| relay, 2,000, 0.1% | 90 / 89 / 90 | **84.8** / 88 / 86 | 63 / 81 / 97 | 29 / 30 / 34 |
| relay, 2,000, 1% | 64 / 61 / 73 | 62 / 64 / 62 | 173 / 75 / 222 | 197 / 217 / 136 |
| packets, 500, 0% | 96 / 96 / 96 | 95 / 95 / 95 | 694 / 242 / 748 | 25 / 27 / **34** |
| packets, 500, 0.1% | 96 / 95 / 96 | 95 / 95 / 95 | 551 / 270 / 303 | 29 / 32 / 34 |
| packets, 500, 1% | 96 / 96 / 96 | 95 / 94 / 95 | 256 / 658 / 910 | 51 / 91 / 43 |
| packets, 2,000, 0% | 65 / 96 / 94 | 93 / 95 / 93 | 99 / 687 / 264 | **38** / 24 / **35** |
| packets, 2,000, 0.1% | 88 / 95 / 96 | 92 / 92 / 92 | 706 / 263 / 291 | **56** / 35 / **46** |
| packets, 2,000, 1% | 94 / 95 / 95 | 90 / 92 / 93 | 229 / 118 / 106 | 43 / 52 / 118 |

The bystander's median fell from about 45 ms to 16. The link carried 1.01 to 1.05 bytes for each byte of file; unpaced, with
packets, it was up to 1.28. On the relay at 500 Mbit/s, before and after:

![A storm before](../docs/link/storm-before.svg) ![A storm after](../docs/link/storm-after.svg)

| | before | after | Gfarm |
|---|---|---|---|
| single-site files, of those confirmed, 500 Mbit/s | 0 | 0 | 61 of 101 / 65 of 105 / 69 of 103 |
| ... 2,000 Mbit/s | 0 | 0 | 38 of 105 / 46 of 109 / 57 of 122 |
| the writers' site and mounts destroyed 6 s in (in two runs, later): files lost or partial | 0, in 6 runs | 0, in 15 runs | |
| share of a user with 2 streams beside one with 64, %; the goal is 40 | 2 to 10 | 43 to 57 | |
| 8 writers on an uncapped link, 32 cores, Gbit/s | 8.8 / 8.6 / 8.0 / 8.7 | 8.9 / 8.8 / 8.2 / 8.1 | |

Gfarm ran the same command over packets, on a busy 32-core machine, and was counted as its writers ended. The destruction
and the shares each ran three times on the relay at both rates, with and without 0.1% loss, and three times with packets.
Each destruction left 6 to 150 confirmed large files to check. Unpaced, it ran only at 2,000 Mbit/s.

## Catching up

Two-site saves began **0.4 to 1.6 s** after the site's return, or 2.5 to 4.8 s with a million files changed. The goal is 30.

| on an idle grid | goal | before | after |
|---|---|---|---|
| a million files of 4 KiB, relay, 2,000, 0%: a second (1c0ec06) | 20,000 | 31,839 / 26,732 / 16,795 | 36,335 / 21,115 / 24,844 |
| ... once on 32 cores | | | 42,632 |
| ... once on relay, 500, 0.1%, on a busy machine (dc475cc): link used, % | 85 | | 87, with file data 79 |
| files of 128 KiB, relay, 500, 0%: file data, % | 85 | 98 / 98 / 99 | 97 / 94 / 95 |
| ... 500, 0.1% | 85 | 96 / 98 / 99 | 97 / 91 / 93 |
| ... 2,000, 0% | 85 | 100 / 96 / 100 | 94 / 93 / 93 |
| ... 2,000, 0.1% | 85 | 96 / 95 / 99 | 88 / 93 |
| ... packets, 2,000, 0.1% | 85 | 91 / 94 / 90 | 91 / 93 / 96 |

![A million files](../docs/link/million.svg)

Now the same files of 128 KiB, under live saves of 256 KiB at half the link. The goals are 95% of the quiet throughput, 1.5 times
the quiet p99, and 85% of the link. At 1% loss the quiet p99 itself varied from 68 to 241 ms.

| link | live throughput before, % | after | p99 before, times | after | file data after, % |
|---|---|---|---|---|---|
| relay, 500, 0% | 98 / 97 / 97 | 100 / 100 / 100 | 37 / 30 / 41 | 1.2 / 1.2 / 1.1 | 95 / 95 / 96 |
| relay, 500, 0.1% | 97 / 98 / 98 | 100 / 100 / 100 | 21 / 21 / 24 | 1.1 / 1.1 / 1.0 | 93 / 94 / 97 |
| relay, 500, 1% | 96 / 98 / 98 | 100 / 100 / 100 | 16 / 5 / 8 | 0.6 / 3.4 / 0.6 | 96 / 92 / 92 |
| relay, 2,000, 0% | 98 / 84 / 96 | 100 / 100 / 100 | 15 / 50 / 20 | **1.52** / **2.5** / **2.3** | 94 / 96 / 96 |
| relay, 2,000, 0.1% | 91 / 97 | 100 / 100 | 26 / 11 | **2.0** / 1.1 | 95 / 92 |
| packets, 500, 0% | 99 / 100 / 97 | 100 / 100 / 100 | 51 / 21 / 63 | **1.6** / 1.1 / **2.1** | 96 / 94 / 96 |
| packets, 500, 0.1% | 99 / 85 / 94 | 100 / 100 / 100 | 39 / 79 / 84 | **2.5** / **2.3** / **1.9** | 92 / 92 / 93 |
| packets, 2,000, 0% | 83 / 76 / 82 | 100 / 100 / 98 | 69 / 69 / 53 | **3.8** / **4.3** / **17.5** | 96 / 96 / 94 |
| packets, 2,000, 0.1% | 83 / 85 / 92 | 100 / **80** / 100 | 39 / 28 / 21 | **2.8** / **38.1** / **1.7** | 94 / 93 / 95 |

![A catch-up before](../docs/link/catch-up-before.svg) ![A catch-up after](../docs/link/catch-up-after.svg)

Files of 4 KiB under the same live saves were tried in single runs on the relay, with no loss and no "before". Live throughput
was 100% in each. The first, like all the repeated runs above, has a fault in [repair's throttle](056-tails-on-a-full-link.md)
that could hold it to 256 files at a time. dc475cc mended that. The rest came after, but on a machine whose load average was about 65.

| files, Mbit/s | copied a second | link used, % | live p99, times |
|---|---|---|---|
| a million, 500 | 4,919 | 86 | **2.8** |
| 150,000, 500 | 5,962 | 93 | **1.7** |
| 150,000, 2,000, twice | 14,316 / 10,033 | **76** / **68** | **3.5** / **3.7** |

With saves wanting twice a link of 1,000 Mbit/s, repair's share was set to 10, 50, 90 and 10% in turn. From a second after each
change it was given 10, 47 to 48, 88 to 89 and 10% of the link, in three runs.

## Why the misses

- **The bystander at 2,000 Mbit/s.** Its slowest saves are mostly in the first 1.6 s, while 64 writers and the whole grid
  start on 8 cores. On 16 cores, single runs of a slightly earlier build gave 26 and 23 ms on the relay, and with 0.1% loss 32, and 30 with packets.
- **The bystander with packets at 500 Mbit/s** has lone saves of 30 to 50 ms every few seconds. Their cause was not found.
- **Live saves with packets** stall for 0.1 s or more about 10.5 s into nearly every run at 500 Mbit/s. That is the period at which BBR
  shrinks its window to measure the round trip. With Reno, in one run each, the ratios were 1.1 and 1.2, against 1.3 and 1.4.
- **Live saves at 2,000 Mbit/s, or beside files of 4 KiB,** share processors and one disk with the copying. During one such run
  the cores were 75% busy, commits took 14 ms and not 10, and the link's queue reached 8 ms, since pacing allows more when probes are late.
  Twice, with packets, the live saves fell behind altogether. Repair's throttle softens this at the cost of the link, and does not cure it. Nodes with
  machines of their own were not tried.
- **File data at 2,000 Mbit/s with 0.1% loss** is about 92% in mid-storm. The start, and the last files on one connection each, cost the rest.
- **1% loss** costs the relay 12 points of 500 Mbit/s and a third of 2,000, as it models Reno. With packets it costs at most 5.
